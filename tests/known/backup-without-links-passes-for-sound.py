"""Shows receipts being lost, after backups are written back by a tool that follows links and sets no times.

All four validators are backed up while they run, give receipts, and stop before their stamps are renewed.
The backups are written over the folders with `cp -rL`, which is what `scp -r` does.
With --control they are written with `cp -r`, and the mesh must stop.
"""

import signal
import subprocess
import time

from rigs.drill import CONTROL, Mesh, main, need

ALL = range(4)


def play() -> tuple[object, str]:
    m = Mesh(4, 12000)
    m.up()
    m.until(1.3)

    def stamps() -> list[str]:
        return [open(m.home(i, "data", "last-stamp")).read() for i in ALL]

    before = stamps()
    m.signal(signal.SIGSTOP, *ALL)
    for i in ALL:
        subprocess.run(["cp", "-a", m.home(i), m.home(i) + ".backup"], check=True)
    m.signal(signal.SIGCONT, *ALL)
    time.sleep(2)
    need(all(m.vote(i) for i in ALL), "a vote got no receipt")
    need(stamps() == before, "a stamp was renewed meanwhile")
    m.kill(*ALL, sig=15)
    for i in ALL:
        how = "-r" if CONTROL else "-rL"
        subprocess.run(["cp", how, m.home(i) + ".backup/.", m.home(i)], check=True)
    m.start(*ALL)
    if not m.all_ready(ALL, 2):
        return False, "the copies count as lost disks"
    wrong = m.audit(ALL)
    return wrong, f"the mesh went on with no rescue, and {len(wrong)} things are wrong: {wrong[:1]}"


main(play)
