"""Shows one validator whose clock is an hour fast costing TypeScript workers their votes.

Twenty workers, with right clocks, each give a vote with a key that comes into force before the vote's
epoch. Those that ask that validator the time fail at once. With --control its clock is right.
"""

import subprocess

from rigs.fleets import CONTROL, Mesh, judge, until
from rigs.workers import Workers

NAMES = [f"worker-{number}" for number in range(20)]


def main() -> tuple[object, str]:
    with Mesh(epoch_s=3, compute_s=24) as mesh:
        workers = Workers(mesh)
        mesh.kill(0)
        clock = workers.clock(0 if CONTROL else 3600)
        mesh.spawn("validator", at="v0", env=clock, stderr=subprocess.DEVNULL)
        orders = [workers.with_new_key(name) for name in NAMES]
        mesh.next_epoch()
        now = mesh.next_epoch()
        for name in NAMES:
            workers.vote(name, "typescript", now)
        until(mesh.time(now + 2))
        if mesh.order(*orders) > now + 8:
            raise RuntimeError("the registrar was too slow")
        return workers.verdict(now + 8, "no such submitter")


judge(main)
