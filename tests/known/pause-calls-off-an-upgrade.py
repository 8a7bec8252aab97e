"""Shows that a validator which is paused for about an epoch at a scheduled upgrade calls the
upgrade off for good, although the mesh has upgraded. It never votes again, and one more crash
then stops a mesh in which 3 of 4 run and reach each other. With --control the validator is
killed for that time, in place of being paused.
"""

import signal

from rigs.drill import CONTROL, Mesh, main, need


def play():
    m = Mesh(4, 4000, strip=True)
    m.up()
    m.traffic()
    new, at = m.next_release(), int(m.now()) + 6
    for i in range(4):
        m.run(["upgrade", "--at", at], i, new)
    need(m.now() < at - 0.2, "scheduling took too long")
    m.until(at)
    m.kill(3) if CONTROL else m.signal(signal.SIGSTOP, 3)
    m.say("all four have scheduled the upgrade; validator 3 is", "killed" if CONTROL else "paused")
    m.until(at + 1.5)
    m.start(3) if CONTROL else m.signal(signal.SIGCONT, 3)
    m.say("validator 3 is back")
    need(
        m.within(3, lambda: all(m.is_new(i) and not m.status(i).get("upgrade") for i in range(3))),
        "the other three did not upgrade",
    )
    joined = m.within(14, lambda: m.is_new(3) and m.state(3) == "ready")
    m.say(*map(m.brief, range(4)), sep="\n   ")
    for line in m.log(3).splitlines():
        if "upgrade" in line:
            print("   its log:", line)
    m.kill(0)
    m.wait(1)
    before = len(m.receipts)
    m.wait(4)
    return (
        not joined,
        f"validator 3 {'rejoined' if joined else 'was still out 14 epochs later'}; with validator 0 then down, {len(m.receipts) - before} receipts in 4 epochs",
    )


main(play)
