"""Shows members of a crowd, whose clocks are 6 s fast, losing votes that were sent 5 s before the cutoff.

They vote 2 s into one epoch and 7 s into the next. Their validator, one of four, freezes in between.
With --control their clocks are right.
"""

import signal
import subprocess
from pathlib import Path

from rigs.members import Mesh
from rigs.small_mesh import CONTROL, judge

CLIENTS, SKEW_S = 20, 0 if CONTROL else 6


def main():
    votes = [
        ((second + SKEW_S) * 1000 + 10 * key, key, 0, epoch, 0, 3)
        for epoch, second in enumerate([2, 19])
        for key in range(CLIENTS)
    ]
    with Mesh(4, votes) as mesh:
        source, shim = Path(__file__).parent / "rigs/skew.c", mesh.top / "skew.so"
        subprocess.run(["cc", "-shared", "-fPIC", "-o", shim, source, "-ldl"], check=True)
        mesh.start()
        mesh.load(env={"LD_PRELOAD": str(shim), "SKEW_S": str(SKEW_S)}, notice_s=5 + SKEW_S)
        mesh.signal_at(11, signal.SIGSTOP, [3])
        lost = CLIENTS - mesh.result(1)[0]
        return lost, f"{lost} of {CLIENTS} timely votes did not count"


judge(main)
