"""Shows that a validator with a new disk says `recovering`, and fails /readyz, for as long as any
peer is down, if nobody has the oldest batches. Of seven, six prune, the other loses its disk,
and one is down. With --control none is down.
"""

from rigs.drill import CONTROL, Mesh, main


def play():
    m = Mesh(7, 500)
    m.flags = {i: ["--keep-epochs", 20] for i in range(1, 7)}
    m.up()
    m.traffic()
    m.until(50)
    if not CONTROL:
        m.kill(6)
    m.kill(0)
    m.wipe(0)
    m.start(0)
    began = m.now()
    ready = m.within(100, lambda: m.get(0, "/readyz")[0] == 200)
    took = m.now() - began
    m.voting = False
    receipts = sum(bool(m.vote(0)) for _ in range(10))
    m.say("/readyz:", m.get(0, "/readyz"), "history:", m.status(0).get("history"))
    return (
        not ready,
        f"after {took:.0f} epochs the new disk is {m.state(0)}, and gives {receipts} receipts of 10",
    )


main(play)
