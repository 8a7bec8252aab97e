"""Shows a rescued mesh refusing votes for many epochs, because a slow spell had opened them all.

Links are slow for a while, and then quick again. The mesh catches up, two of four lose their disks, and all hold a
rescue at once. Receipts must resume at most `window` + 1 epochs after the stop. With --control no link is slow.
"""

from rigs.drill import CONTROL, main, need
from rigs.slow_links import SlowMesh

ALL, PROMISED = [0, 1, 2, 3], 4


def play() -> tuple[bool, str]:
    m = SlowMesh(4, 1000)
    m.up()
    m.until(2)
    if not CONTROL:
        m.slow_down(1.2)
        m.wait(25)
        m.delay = 0
    need(
        m.within(10, lambda: m.status("anchor").get("next") == int(m.now())), "it did not catch up"
    )
    m.kill(*ALL)
    stopped, reopened = m.now(), m.open_epochs()
    m.wipe(1, 2)
    m.say(m.rescue(ALL), f"It reopens {reopened[0]} to {reopened[-1]}.")
    m.start(*ALL)
    while not m.vote(0):
        need(m.now() < stopped + 40, "receipts never resumed")
        m.wait(0.1)
    waited = m.now() - stopped
    line = (
        f"receipts resumed {waited:.1f} epochs after the stop, with {len(reopened)} epochs reopened"
    )
    return waited > PROMISED, line


main(play)
