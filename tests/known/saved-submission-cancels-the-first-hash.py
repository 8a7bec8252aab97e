"""Shows a second hash that validators have turned away cancelling the first, when a later run sends it again.

A worker that has lost its record signs and sends in two steps. Its next run has the same record, and sends the saved
submission. With --control that run calls `submit` with the same hash.
"""

import os
from contextlib import suppress

from rigs.fleets import CONTROL, Mesh, digest, judge
from rigs.verdict import CannotJudge
from tidemark_mesh import Client, SecondHash


def main() -> tuple[object, str]:
    with Mesh(epoch_s=8, keys=1) as mesh:
        key, epoch = mesh.dir / "keys/0.key", mesh.next_epoch()

        def run(home: str) -> Client:
            os.environ["XDG_DATA_HOME"] = str(mesh.dir / home)
            return Client.open(mesh.dir / "mesh.json")

        with run("lost") as client:
            client.submitter(key).submit(0, digest(1), epoch)
        with run("new") as client, suppress(SecondHash):
            saved = client.submitter(key).sign(0, digest(2), epoch)
            client.send(saved)
            raise CannotJudge("the second hash was not turned away")
        with run("new") as client, suppress(SecondHash):
            client.submitter(key).submit(0, digest(2), epoch) if CONTROL else client.send(saved)
        listed = [*mesh.entries(epoch).values()]
        return listed != ["counted"], f"the batch lists {listed}"


judge(main)
