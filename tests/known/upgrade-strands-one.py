"""Shows that a cut in the network, just as the first batch of an upgrade is made, strands a
validator in the new format for good. All four have scheduled the upgrade. Only validator 0
hears the last messages of the agreement. Then the network fails for a few epochs. The rest go
back, finish that epoch, and call the upgrade off. With --control the network fails before the
cutoff.
"""

import time

from rigs.drill import CONTROL, PORT, Mesh, main, need
from rigs.wires import Links, Tunnel


def play():
    m, V = Mesh(4, 3000, directory=False, strip=True), range(4)
    links, tunnel = Links(m), Tunnel(PORT + 40, PORT)
    m.flags[0] = ["--anchor", tunnel.url]
    links.delay = {(a, b): 0.25 for a in V for b in V if b}
    m.up()
    m.traffic()
    new, at = m.next_release(), int(m.now()) + 4
    for i in V:
        m.run(["upgrade", "--at", at], i, new)
    need(m.now() < at - 0.2, "scheduling took too long")
    m.until(at + 0.95)
    tunnel.is_open.clear()
    while not CONTROL and m.status(0).get("next", 0) <= at:
        need(m.now() < at + 8, "no batch followed the switch")
        time.sleep(0.003)
    links.cut = {(a, b) for a in V for b in V}
    m.say("the network fails")
    m.within(4, lambda: all(m.state(i) and not m.is_new(i) for i in (1, 2, 3)))
    m.say(*map(m.brief, V), sep="\n   ")
    links.isolate(0)
    links.delay = {}
    m.say("it heals, but for validator 0")
    need(
        m.within(12, lambda: m.status(1).get("next", 0) > at + 4), "the other three did not resume"
    )
    links.cut = set()
    tunnel.is_open.set()
    m.say("it heals for validator 0 too")
    back = m.within(20, lambda: m.state(0) == "ready")
    m.say(*map(m.brief, V), sep="\n   ")
    m.say(f"hashes of batch {at}:", {m.get(i, f"/v1/batches/{at}")[1].get("hash") for i in V})
    return (
        not back,
        f"validator 0 {'rejoined' if back else 'was still out 20 epochs after the repair'}",
    )


main(play)
