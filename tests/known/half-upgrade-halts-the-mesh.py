"""Shows that one fault halts a mesh of four for good after an upgrade that one operator did not
schedule. Validator 2 upgrades with 0 and 1, helps them to one batch, and stops. The other three
are sound, run, and reach each other. With --control validator 2 stops before that batch, so
that 0 and 1 go back.
"""

from rigs.drill import CONTROL, Mesh, main, need


def play():
    m, sound = Mesh(4, 3000, strip=True), (0, 1, 3)
    m.up()
    m.traffic()
    new, at = m.next_release(), int(m.now()) + 6
    for i in range(3):
        m.run(["upgrade", "--at", at], i, new)
    need(m.now() < at - 0.2, "scheduling took too long")
    m.until(at + 0.8)
    if not CONTROL:
        need(
            m.within(8, lambda: all(m.status(i).get("next", 0) > at for i in (0, 1))),
            "no batch followed the switch",
        )
        m.wait(0.4)
    m.kill(2)
    stopped = m.now()
    m.say("validator 2 stops")
    m.wait(8 if CONTROL else 20)
    m.say(*map(m.brief, sound), sep="\n   ")
    receipts = sum(t > stopped + 1 for _, _, t in m.receipts)
    return (
        not receipts,
        f"with 3 of 4 validators sound, {receipts} receipts came in {m.now() - stopped - 1:.0f} epochs",
    )


main(play)
