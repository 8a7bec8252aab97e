"""Shows that a fleet which was quiet while every validator was replaced makes its next vote late,
on a healthy mesh.

The fleet votes once. All four validators are replaced, and the leavers stop when the guide
allows. The fleet's next vote comes 8 s before its cutoff, and the anchor log is up. With
--control the fleet is restarted before that vote.
"""

import time

from rigs.fleets import CONTROL, Fleet, Mesh, digest, judge


def main():
    with Mesh() as mesh:
        fleet = Fleet(mesh)
        fleet.write(mesh.line(mesh.next_epoch(), 0, 0, digest("before")))
        first = mesh.change_committee([0, 1, 2, 3], [4, 5, 6, 7])
        mesh.entries(first, 4)
        while not all("eras" in (mesh.dir / f"v{i}/log").read_text().lower() for i in range(4)):
            time.sleep(0.5)
        time.sleep(3)
        mesh.get(f"batches/{first}", "anchor")
        mesh.kill(0, 1, 2, 3)
        if CONTROL:
            fleet.end()
            fleet = Fleet(mesh)
        vote, began = (mesh.next_epoch(4 / 12), 0, 0, digest("after")), time.time()
        fleet.write(mesh.line(*vote))
        fleet.end()
        took = time.time() - began
        listing = next(
            filter(None, (mesh.entries(vote[0] + it, 4).get(vote) for it in range(3))),
            "in no batch",
        )
        return (
            listing != "counted",
            f"a vote given 8 s before its cutoff took {took:.1f} s, and is {listing}",
        )


judge(main)
