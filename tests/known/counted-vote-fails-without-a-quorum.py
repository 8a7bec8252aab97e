"""Shows that a fleet still fails a counted vote for good, if the receipt was lost and the mesh has no quorum at its
last try. With --control the mesh keeps its quorum.
"""

import threading

from rigs.fleets import CONTROL, PORT, Fleet, Mesh, digest, judge, until
from rigs.wires import Tunnel


def main() -> tuple[bool, str]:
    with Mesh(size=7, epoch_s=3) as mesh:
        is_down, text = threading.Event(), (mesh.dir / "mesh.json").read_text()

        def reply(data: bytes) -> bytes:
            if is_down.is_set():
                threading.Event().wait()
            return data

        for port in range(PORT + 2, PORT + 16, 2):
            Tunnel(port + 50, port, reply)
            text = text.replace(f":{port}", f":{port + 50}")
        (mesh.dir / "far.json").write_text(text)
        fleet = Fleet(mesh, "--mesh", "far.json")
        fleet.write(mesh.line(mesh.next_epoch(), "0", 1, digest(1)))
        epoch = mesh.next_epoch()
        is_down.set(), fleet.write(mesh.line(epoch, "0", 0, digest(1)))
        assert [*mesh.entries(epoch).values()] == ["counted"]
        if not CONTROL:
            mesh.kill(4, 5, 6)
        until(mesh.time(epoch + 3)), is_down.clear(), fleet.end()
        errors = [it["error"] for it in fleet.having("error")]
        if not CONTROL:
            mesh.start(4, 5, 6), mesh.ready(*range(4))
        later = Fleet(mesh)
        later.end()
        shows = any("may have" not in it for it in errors) and not later.having("receipt")
        return shows, f"it counted. The fleet's errors: {errors}. The next run: {later.said}"


judge(main)
