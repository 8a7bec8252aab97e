"""Shows `submit --key` giving a held vote up, because its clock is 25 s fast and the committee changes.

No validator fails. A fleet and TypeScript vote beside three commands. With --control the clock is right.
"""

from rigs.fleets import CONTROL, Mesh, judge, until
from rigs.workers import Workers

CLIENTS = ["command", "command", "command", "fleet", "typescript"]


def main() -> tuple[object, str]:
    with Mesh(epoch_s=3, keys=len(CLIENTS), compute_s=48) as mesh:
        workers = Workers(mesh)
        now = mesh.next_epoch()
        for number, client in enumerate(CLIENTS):
            workers.with_founding_key(f"{client}-{number}", number)
            workers.vote(f"{client}-{number}", client, now, 0 if CONTROL else 25)
        until(mesh.time(now + 5))
        first = mesh.change_committee([0, 1, 2, 3], [0, 1, 2, 4])
        print(f"the new committee begins in epoch {first}, and the votes are for {now + 16}")
        return workers.verdict(now + 16, "catching up")


judge(main)
