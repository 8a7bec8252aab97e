"""Shows second batches, after key backups are first started on empty disks, and then on old ones.

All the data disks are out of reach, so the operators back up their key folders, and hold a rescue.
Later all the machines are lost, and the log is down. Each operator unpacks the backup in a new folder, and starts
it. The mesh stays `recovering`, so they bring back the old disks. With --control the first start is left out.
"""

import os
import shutil
import subprocess

from rigs.drill import CONTROL, Mesh, main, need

ALL = range(4)


def play() -> tuple[object, str]:
    m = Mesh(4, 2000)
    m.up()
    m.traffic()
    m.wait(1)
    m.kill(*ALL, sig=15)
    for i in ALL:
        os.rename(m.home(i, "data"), m.home(i) + ".old-disk")
        subprocess.run(["cp", "-a", m.home(i), m.home(i) + ".backup"], check=True)
    m.rescue(ALL)
    m.start(*ALL)
    rescued_in = int(m.now())
    need(m.within(20, lambda: m.status("anchor")["next"] > rescued_in + 5), "the rescue failed")
    m.wait(2)
    m.voting = False
    m.kill(*ALL)
    epochs = range(m.status("anchor")["next"])
    anchored = [m.get("anchor", f"/v1/batches/{it}")[1]["hash"] for it in epochs]
    m.kill("anchor")
    for i in ALL:
        shutil.rmtree(m.home(i))
        subprocess.run(["cp", "-a", m.home(i) + ".backup", m.home(i)], check=True)
    if not CONTROL:
        m.start(*ALL)
        need(m.within(5, lambda: all(m.state(i) == "recovering" for i in ALL)), "no start")
        m.kill(*ALL, sig=15)
        m.wipe(*ALL)
    for i in ALL:
        os.rename(m.home(i) + ".old-disk", m.home(i, "data"))
    lost_in = int(m.now())
    m.start(*ALL)
    if not m.within(12, lambda: max(m.status(i).get("next", 0) for i in ALL) > lost_in + 2):
        return False, f"the old disks made no batch: {[m.state(i) for i in ALL]}"
    second = [
        it
        for it in epochs
        if m.get(0, f"/v1/batches/{it}")[1].get("hash") not in (None, anchored[it])
    ]
    return second, f"the mesh went on with no rescue, and {len(second)} epochs have second batches"


main(play)
