"""Shows that a fleet deletes the receipt of a vote that it has yet to report, and that the next run then
reports that counted vote as failed. With --control the store has room. With --forget it calls `forget_before`.
"""

import sys
import time
from contextlib import suppress

from rigs.small_mesh import CONTROL, CannotJudge, Mesh, judge, sha
from tidemark_mesh import Client

FORGETS = "--forget" in sys.argv


def main() -> tuple[bool, str]:
    with Mesh(epoch_ms=1500) as mesh:
        mesh.start().register(1)
        keys = mesh.dir / "keys"
        with Client.open(mesh.dir / "mesh.json") as client:
            room = 1000 if CONTROL or FORGETS else 2
            with suppress(KeyboardInterrupt), client.fleet(keys, keep_votes=room) as fleet:
                fleet.vote([("0", 1, sha(1))], block_time=time.time()).wait()
                mesh.next_epoch()
                epoch = mesh.epoch()
                unreported = fleet.vote([("0", 0, sha(1))], epoch)
                if [it.fate.value for it in fleet.outcomes(epoch)] != ["backed"]:
                    raise CannotJudge("the vote was not counted")
                for _ in range(9):
                    mesh.next_epoch()
                    fleet.vote([("0", 1, sha(1))], block_time=time.time()).wait()
                if FORGETS and not CONTROL:
                    fleet.forget_before(mesh.epoch())
                raise KeyboardInterrupt
            del unreported
            with client.fleet(keys) as fleet:
                errors = [it.error for it in fleet.resumed.wait() if it.epoch == epoch]
        if not errors:
            raise CannotJudge("the next run did not report the vote")
        return any(errors), f"the vote counted, and the next run's error is: {errors[0]}"


judge(main)
