"""Shows that the log anchors a batch before it has that batch's amendment, so a mesh whose disks
are all lost just after `registry apply` can never go on, rescued or not. With --control the
disks are lost ten seconds later.
"""

import signal
import time

from rigs.drill import CONTROL, Mesh, main


def play():
    m, V = Mesh(4, 1000), range(4)
    m.flags = {i: ["--without-entries"] for i in V}
    m.up()
    for attempt in range(8):
        m.amend_registry(f"fresh{attempt}")
        e = m.status(0)["next"]
        while m.status("anchor")["next"] < e:
            time.sleep(0.005)
        if CONTROL:
            time.sleep(10)
        m.signal(signal.SIGSTOP, *V)
        time.sleep(0.1)
        if CONTROL or m.get("anchor", "/v1/registry")[0] != 200:
            break
        m.signal(signal.SIGCONT, *V)
    m.kill(*V)
    m.wipe(*V)
    m.say(f"after {attempt + 1} amendments:", m.rescue(V))
    m.start(*V)
    m.traffic()
    m.within(90, lambda: m.receipts)
    return (
        not m.receipts,
        f"{len(m.receipts)} receipts came in {m.now() - e:.0f} epochs; the validators are {[m.state(i) for i in V]}",
    )


main(play)
