"""Shows that after a rescue a running fleet gives one key another key's receipts and fates, epoch
after epoch.

Keys a and b are registered while the anchor log is down, and vote. Every disk is then lost, and
the rescue gives up that amendment. The registrar adds b, then a, so their numbers are swapped.
a votes once alone (in which it is refused, and finds its new number). Then both vote the same
hash in each of three epochs. With --control they are added in the old order.
"""

import time

from rigs.fleets import CONTROL, Fleet, Mesh, digest, judge, until


def main():
    with Mesh(epoch_s=4) as mesh:
        (mesh.dir / "mine").mkdir()
        key = {name: mesh.run("keygen", f"mine/{name}.key").stdout.strip() for name in "ab"}
        until(mesh.time(1.3))
        mesh.kill("anchor")
        until(mesh.time(mesh.order(*(f"add {key[name]}" for name in "ab")) - 0.5))
        fleet = Fleet(mesh, "--wait", keys="mine")

        def vote(names):
            epoch = mesh.next_epoch()
            for name in names:
                fleet.write(mesh.line(epoch, name, 0, digest(epoch)))
                time.sleep(1)
            return epoch

        until(mesh.time(vote("ab") + 1.3))
        assert len(fleet.having("receipt")) == 2, fleet.said
        mesh.lose_disks_and_rescue()
        time.sleep(4)
        until(
            mesh.time(
                mesh.order(*(f"add {key[name]}" for name in ("ab" if CONTROL else "ba"))) - 0.5
            )
        )
        vote("a")
        epochs = [vote("ab") for _ in range(3)]
        fleet.end()
        number = {name: mesh.get(f"submitters/{key[name][-64:]}")["submitter"] for name in "ab"}
        listed = {}
        for epoch in [*epochs, epochs[-1] + 1]:
            listed |= mesh.entries(epoch)
        told = [
            it
            for it in fleet.said
            if it.get("epoch") in epochs and ("receipt" in it or "fate" in it)
        ]
        assert told, fleet.having("error")
        false = [it for it in told if (it["epoch"], number[it["key"]], 0, it["hash"]) not in listed]
        print("false:", [(it["epoch"], it["key"], it.get("fate", "receipt")) for it in false])
        return (
            false,
            f"{len(false)} of {len(told)} reported receipts and fates are for votes that no batch lists",
        )


judge(main)
