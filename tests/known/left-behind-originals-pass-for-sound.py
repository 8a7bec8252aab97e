"""Shows originals passing for sound disks, although copies of them have voted since.

One at a time, each validator is started from a copy, with no `tidemark move`, as when its old machine
is out of reach. It counts as a lost disk, and recovers. Later all the copies are lost in mid-epoch,
and the originals are started. A founder who left still serves what they lack. In rare runs they
then vote with no rescue. With --control the copies are started again instead.
"""

import os
import shutil
import subprocess

from rigs.drill import CONTROL, Mesh, main, need

FOUNDERS, MEMBERS = [0, 1, 2, 3], [1, 2, 3, 4]


def play() -> tuple[object, str]:
    m = Mesh(4, 2000)
    m.up()
    m.hand_over(FOUNDERS, MEMBERS)
    need(m.all_ready(MEMBERS), "the new committee is not ready")
    m.traffic()
    m.wait(1)
    for i in MEMBERS:
        m.kill(i, sig=15)
        os.rename(m.home(i), m.home(i) + ".old")
        subprocess.run(["cp", "-a", m.home(i) + ".old", m.home(i)], check=True)
        m.start(i)
        need(m.all_ready(MEMBERS, 20), "the copy did not recover")
    m.until(int(m.now()) + 2.7)
    m.voting = False
    m.kill(*MEMBERS)
    anchored = [
        m.get("anchor", f"/v1/batches/{e}")[1]["hash"] for e in range(m.status("anchor")["next"])
    ]
    if not CONTROL:
        for i in MEMBERS:
            shutil.rmtree(m.home(i))
            os.rename(m.home(i) + ".old", m.home(i))

    lost_in = int(m.now())
    for i in reversed(MEMBERS):  # Operators do not all start in one instant.
        m.start(i)
        m.wait(2)
    if not m.within(16, lambda: max(m.status(i).get("next", 0) for i in MEMBERS) > lost_in + 5):
        need(not CONTROL, "the mesh did not resume")
        return False, "the originals made no batch"
    replaced = [
        e
        for e, first in enumerate(anchored)
        if m.get(1, f"/v1/batches/{e}")[1].get("hash") not in (None, first)
    ]
    wrong = [f"epoch {e} has a second batch" for e in replaced] or m.audit(MEMBERS)
    return wrong, f"the mesh went on with no rescue, and {len(wrong)} things are wrong: {wrong[:2]}"


main(play)
