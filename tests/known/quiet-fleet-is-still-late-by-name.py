"""Shows that a fleet which was quiet through a handover, with the log down, still sends votes 9 s late if their
project was added after the genesis. It shows in about 3 runs of 8. With --control the project is in the genesis.
"""

import signal

from rigs.fleets import CONTROL, Fleet, Mesh, digest, judge, until


def main() -> tuple[bool, str]:
    with Mesh(epoch_s=3) as mesh:
        keys = mesh.run("keygen", "mine", "--count", 4).stdout.split()
        until(mesh.time(mesh.order("project later open", *(f"add {it}" for it in keys))))
        fleet = Fleet(mesh, keys="mine")

        def vote() -> int:
            epoch = mesh.next_epoch()
            fleet.write(
                "".join(
                    mesh.line(epoch, key, 0 if CONTROL else "later", digest(1)) for key in "0123"
                )
            )
            return epoch

        vote()
        until(mesh.time(mesh.change_committee([0, 1, 2, 3], [3, 4, 5, 6]) + 2))
        mesh.signal(signal.SIGSTOP, 0, 1, 2), mesh.kill("anchor")
        epoch = vote()
        fleet.end()
        counted = [*mesh.entries(epoch, 3).values()].count("counted")
        took = fleet.said[-1]["at"] - mesh.time(epoch)
        return (
            took > 7,
            f"{counted} of 4 timely votes counted; the last report came after {took:.1f} s",
        )


judge(main)
