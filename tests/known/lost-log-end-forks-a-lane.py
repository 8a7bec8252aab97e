"""Shows that a validator whose write-ahead log loses its last bytes votes at once, signs a second
parcel for one height, and is barred. Only validator 1 has heard its last parcel, and is paused
while it restarts. With --control its disk is not damaged.
"""

import glob
import os
import signal
import time

from rigs.drill import CONTROL, Mesh, main, need
from rigs.wires import Links


def play():
    m = Mesh(4, 12000)
    links = Links(m)
    m.up()
    m.until(int(m.now()) + 1.1)
    need(m.vote(0), "no receipt")
    time.sleep(0.5)
    links.cut = {(0, 2), (0, 3), (1, 2), (1, 3)}
    [path] = glob.glob(m.home(0, "data", "**", "*.segment"), recursive=True)
    before = os.path.getsize(path)
    m.vote(0, 0.15)
    m.kill(0)
    m.signal(signal.SIGSTOP, 1)
    lost = os.path.getsize(path) - before
    need(0 < lost < 4096, f"the log grew by {lost} bytes")
    if not CONTROL:
        with open(path, "r+b") as f:
            f.seek(before)
            f.write(bytes(lost))
        m.say(f"the last {lost} bytes of validator 0's log are zeroed")
    links.cut = set()
    m.start(0)
    m.within(0.5, lambda: m.state(0) in ("ready", "recovering"))
    m.say(f"it restarts as {m.state(0)}, and gives a receipt: {bool(m.vote(0))}")
    m.signal(signal.SIGCONT, 1)
    m.within(5, lambda: m.state(0) == "barred")
    accusers = [i for i in range(4) if m.get(i, "/v1/evidence")[1]]
    wrong = [it for it in m.audit(range(4)) if "evidence" not in it]
    return (
        accusers,
        f"validator 0 is {m.state(0)}, and {len(accusers)} of 4 hold evidence of its fork; wrong batches or lost receipts: {wrong}",
    )


main(play)
