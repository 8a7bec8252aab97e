"""Shows second batches, after old data folders are started beside key backups that were renamed into place.

The key folders are copied while the validators run, as a nightly backup is. Then all the data disks are out of
reach, and the operators hold a rescue. Later the machines are lost, and the log is down. Each operator renames
the backup into place, and starts on the old disk. With --control the backup is copied there, and the mesh must stop.
"""

import os
import shutil
import subprocess

from rigs.drill import CONTROL, Mesh, main, need

ALL = range(4)
BACK_UP = 'mkdir "$1.backup" && tar -C "$1" --exclude ./data -c . | tar -C "$1.backup" -x'


def play() -> tuple[object, str]:
    m = Mesh(4, 2000)
    m.up()
    m.traffic()
    need(m.within(10, lambda: all(m.status(i).get("next", 0) > 1 for i in ALL)), "no batches")
    for i in ALL:
        subprocess.run(["sh", "-c", BACK_UP, "-", m.home(i)], check=True)
    m.wait(2.5)
    m.kill(*ALL, sig=15)
    for i in ALL:
        os.rename(m.home(i, "data"), m.home(i) + ".old-disk")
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
        put_back = ["cp", "-a"] if CONTROL else ["mv"]
        subprocess.run([*put_back, m.home(i) + ".backup", m.home(i)], check=True)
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
