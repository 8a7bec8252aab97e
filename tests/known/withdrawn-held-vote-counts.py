"""Shows the hash that was meant to cancel a held vote being counted in its place.

Each key's first run is holding a vote, and a second run on the same machine signs another hash with
`--allow-second-hash`. Each leaves at a moment of its own. With --control the second run waits for the first to end.
"""

import os
import subprocess

from rigs.fleets import CONTROL, Mesh, digest, judge, until
from rigs.verdict import CannotJudge

KEYS, COMPUTE_EPOCHS, EPOCH_S = 16, 2, 8


def main() -> tuple[object, str]:
    with Mesh(
        epoch_s=EPOCH_S, keys=KEYS, projects=KEYS, compute_s=COMPUTE_EPOCHS * EPOCH_S
    ) as mesh:
        os.environ["XDG_DATA_HOME"] = str(mesh.dir / "home")
        epoch = mesh.next_epoch() + COMPUTE_EPOCHS

        def vote(hash: str, *flags: str) -> list[subprocess.Popen[str]]:
            words = ["submit", "--epoch", epoch, "--hash", hash, *flags]
            pipes = dict(stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
            return [
                mesh.spawn(*words, "--key", f"keys/{it}.key", "--project", it, **pipes)
                for it in range(KEYS)
            ]

        first = vote(digest(1))
        until(mesh.time(epoch - 1))
        for it in first if CONTROL else []:
            it.wait()
        if any(it.wait() for it in vote(digest(2), "--allow-second-hash")):
            raise CannotJudge("a second hash got no receipt")
        print(*[it.stdout.read() for it in first if it.wait()][:1])
        counted = [it[3] for it, how in mesh.entries(epoch).items() if how == "counted"]
        if digest(1) in counted:
            raise CannotJudge("a second hash was late")
        return counted, f"{len(counted)} of {KEYS} cancelling hashes were counted"


judge(main)
