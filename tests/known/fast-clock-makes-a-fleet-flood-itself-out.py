"""Shows a fleet of 5,000 keys whose clock is 35 s fast losing many of its votes, in a sound mesh.

Each key gives three votes in each of six epochs. With --control the clock is right.
"""

import re
import subprocess

from rigs.fleets import CONTROL, Mesh, digest, judge, until
from rigs.workers import Workers

KEYS, PROJECTS, EPOCHS, COMPUTE_EPOCHS = 5000, 3, 6, 5


def main() -> tuple[object, str]:
    with Mesh(epoch_s=6, keys=KEYS, projects=PROJECTS, compute_s=6 * COMPUTE_EPOCHS) as mesh:
        env = Workers(mesh).clock(0 if CONTROL else 35) | {"XDG_DATA_HOME": str(mesh.dir / "home")}
        pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, text=True)
        fleet = mesh.spawn("submit", "--keys", "keys", env=env, **pipes)
        now, vote = mesh.next_epoch(), digest(1)
        for epoch in range(now, now + EPOCHS):
            until(mesh.time(epoch) + 0.1)
            for key in range(KEYS):
                fleet.stdin.writelines(mesh.line(epoch, key, it, vote) for it in range(PROJECTS))
            fleet.stdin.flush()
        fleet.stdin.close()
        first = now + COMPUTE_EPOCHS
        until(mesh.time(first + EPOCHS + 1))
        batches = "".join(mesh.run("batch", it).stdout for it in range(first, first + EPOCHS))
        given = KEYS * PROJECTS * EPOCHS
        lost = given - sum(map(int, re.findall(r"backed by (\d+)", batches)))
        return lost, f"{lost} of {given} votes were lost"


judge(main)
