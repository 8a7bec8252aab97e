"""Two runs of `tidemark submit` give different hashes for one vote, each with a new home. The control keeps its home."""

import os

from rigs.fleets import CONTROL, Mesh, digest, judge


def main() -> tuple[object, str]:
    with Mesh(epoch_s=600, keys=1) as mesh:
        vote = ["submit", "--key", "keys/0.key", "--project", 0, "--epoch", 0, "--hash"]
        os.environ["XDG_DATA_HOME"] = str(mesh.dir / "home")
        mesh.run(*vote, digest(1))
        os.environ["XDG_DATA_HOME"] = str(mesh.dir / ("home" if CONTROL else "new-home"))
        status = mesh.run(*vote, digest(2), check=False).returncode
        return status == 0, f"the second run exits with {status}"


judge(main)
