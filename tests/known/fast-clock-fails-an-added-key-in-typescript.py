"""Shows a TypeScript worker whose clock is a minute fast losing its vote, if an amendment brought its key in.

The command and a fleet vote beside it, with the same clock. With --control the clock is right.
"""

from rigs.fleets import CONTROL, Mesh, judge, until
from rigs.workers import CLIENTS, Workers


def main() -> tuple[object, str]:
    with Mesh(epoch_s=2, compute_s=20) as mesh:
        workers = Workers(mesh)
        until(mesh.time(mesh.order(*map(workers.with_new_key, CLIENTS)) + 1))
        now = mesh.next_epoch()
        for client in CLIENTS:
            workers.vote(client, client, now, 0 if CONTROL else 60)
        mesh.children[-1].wait(90)  # TypeScript says why it failed only when it gives up.
        return workers.verdict(now + 10, "by this clock")


judge(main)
