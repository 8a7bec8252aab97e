"""Shows that a fleet that was quiet through a rescue refuses its keys' next votes as second hashes.

Keys a and b are registered while the anchor log is down, so the rescue gives up that amendment.
The registrar then adds b before a, which swaps their numbers, and each votes for a hash of its
own. With --control they are added in the old order.
"""

import time

from rigs.fleets import CONTROL, Fleet, Mesh, digest, judge, until


def main() -> tuple[bool, str]:
    with Mesh(epoch_s=4) as mesh:
        a, b = mesh.run("keygen", "mine", "--count", 2).stdout.split()

        def register(*keys: str) -> None:
            until(mesh.time(mesh.order(*(f"add {it}" for it in keys))))

        def vote() -> int:
            epoch = mesh.next_epoch()
            fleet.write("".join(mesh.line(epoch, name, 0, digest(epoch, name)) for name in "01"))
            until(mesh.time(epoch + 1.3))
            return epoch

        until(mesh.time(1.3))
        mesh.kill("anchor")
        register(a, b)
        fleet = Fleet(mesh, keys="mine")
        vote()
        assert len(fleet.having("receipt")) == 2, fleet.said
        mesh.lose_disks_and_rescue()
        time.sleep(4)
        register(*((a, b) if CONTROL else (b, a)))
        epoch = vote()
        fleet.end()
        print(fleet.having("error"))
        receipts = [it for it in fleet.having("receipt") if it["epoch"] == epoch]
        return len(receipts) < 2, f"{len(receipts)} of 2 votes after the rescue got receipts"


judge(main)
