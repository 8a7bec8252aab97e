"""Shows members of a crowd losing a vote that they sent 6 s early, with one validator of four frozen.

Each has lost its record, and sends a second hash in one bundle with a new vote, which gets `unbundle`.
With --control it sends the first hash again, and the bundle is taken whole.
"""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

from rigs.fleets import CONTROL, Mesh, digest, judge, until
from tidemark_mesh import Client, Submitter

KEYS, MEMBERS, EARLY_S = 50_000, 24, 6


def main() -> tuple[object, str]:
    with Mesh(keys=KEYS) as mesh, ThreadPoolExecutor(MEMBERS) as threads:
        keys = [*(mesh.dir / "keys").iterdir()][:MEMBERS]

        def members(home: str) -> list[Submitter]:
            os.environ["XDG_DATA_HOME"] = str(mesh.dir / home)
            return [Client.open(mesh.dir / "mesh.json").submitter(it) for it in keys]

        before, after, epoch = members("lost"), members("new"), mesh.next_epoch()
        mesh.signal(signal.SIGSTOP, 0)
        [*threads.map(lambda it: it.submit(0, digest(1), epoch), before)]
        until(mesh.time(epoch + 1) - EARLY_S)
        hashes = {0: digest(1 if CONTROL else 2), 1: digest(3)}
        answers = threads.map(lambda it: it.submit_many(hashes, epoch), after)
        print(*sorted(type(it[1]).__name__ for it in answers))
        listed = mesh.entries(epoch, 1).items()
        lost = MEMBERS - sum(claim[2] == 1 and how == "counted" for claim, how in listed)
        return lost, f"{lost} of {MEMBERS} new votes were not counted"


judge(main)
