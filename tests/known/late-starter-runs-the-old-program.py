"""Shows that a validator which was down during a scheduled upgrade comes back, however much later,
with the old program for up to three epochs. If the mesh needs it, it stays paused for over two
epoch lengths after the repair. With --control the validator is killed only after the upgrade.
"""

from rigs.drill import CONTROL, Mesh, main, need


def play():
    m = Mesh(4, 4000, strip=True)
    m.up()
    m.traffic(0.1)
    new, at = m.next_release(), int(m.now()) + 6
    for i in range(4):
        m.run(["upgrade", "--at", at], i, new)
    m.programs = {i: new for i in range(4)}
    need(m.now() < at - 0.2, "scheduling took too long")
    m.until(at + (3 if CONTROL else 0))
    m.kill(3)
    m.say("validator 3 is killed")
    need(
        m.within(4, lambda: all(m.is_new(i) and not m.status(i).get("upgrade") for i in range(3))),
        "the others did not upgrade",
    )
    m.until(at + 6.5)
    m.kill(0)
    m.say("validator 0 is killed, and the mesh pauses")
    m.until(at + 7.2)
    m.start(3)
    healed = m.now()
    m.say("validator 3 is started")
    m.wait(0.5)
    m.say(m.brief(3))
    need(m.within(12, lambda: m.receipts[-1][2] > healed), "the mesh did not resume at all")
    took = next(t for _, _, t in m.receipts if t > healed) - healed
    return (
        took > 2,
        f"the first receipt came {took:.2f} epochs after 3 of 4 validators were running again",
    )


main(play)
