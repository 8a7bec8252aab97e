"""Shows that lines which are long past their window make a fleet's timely votes late.

After ten minutes' downtime, a fleet of 2,000 keys is given the 50 blocks that it missed, and
then the present one, at the start of a 12 s epoch. With --control the lines past their window
name a key that it lacks, so that they fail at once. The validators have two threads each.
"""

import subprocess
import time

from rigs.fleets import CONTROL, Mesh, digest, judge, until

KEYS, PROJECTS, MISSED = 2000, 3, 50


def main():
    with Mesh(keys=KEYS, age=MISSED + 5, settings=["threads = 2"]) as mesh:
        epoch = mesh.now() + 2

        def block(e):
            return [
                (e, key, project, hash)
                for hash in [digest(e)]
                for key in range(KEYS)
                for project in range(PROJECTS)
            ]

        with open(mesh.dir / "lines", "w") as lines:
            for old in range(epoch - MISSED, epoch + 1):
                lines.writelines(
                    mesh.line(e, "none" if CONTROL and e < epoch - 4 else key, *rest)
                    for e, key, *rest in block(old)
                )
        until(mesh.time(epoch) + 0.3)
        began = time.time()
        mesh.spawn(
            "submit", "--keys", "keys", stdin=open(mesh.dir / "lines"), stdout=subprocess.DEVNULL
        ).wait(150)
        took, listed = time.time() - began, mesh.entries(epoch)
        lost = sum(vote not in listed for vote in block(epoch))
        return (
            lost,
            f"{lost} of {KEYS * PROJECTS} timely votes were not counted; the run took {took:.0f} s",
        )


judge(main)
