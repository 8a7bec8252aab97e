"""Shows healthy epochs losing their results, because an outage ended before they began.

The network has 50,000 keys and epochs of 2 s. A signed refusal binds its signer for every cutoff within
6.5 s, however short the epochs are.
With --control it has 40,000 keys, so that nobody signs, and every result must be published.
"""

import signal

from rigs.drill import CONTROL, main, need
from rigs.waves import RIGHT, Narrow

PAUSED, VOTERS = range(2), range(3)


class Usual(Narrow):
    KEYS, LEAD = 24, 4096


def play() -> tuple[object, str]:
    m = Usual(4, 2000, scale=1 if CONTROL else 1.25)
    m.up()
    m.until(stopped := int(m.now()) + 3)
    m.signal(signal.SIGSTOP, *PAUSED)
    m.until(stopped + 3.6)
    m.signal(signal.SIGCONT, *PAUSED)
    epochs = range(stopped + 4, stopped + 8)
    for epoch in epochs:
        m.until(epoch + 0.3)
        for key in VOTERS:
            words = m.send(key, m.bundle(key, epoch, range(2), RIGHT))
            need(set(words) == {"taken"}, f"a vote got {words}")
    withheld = sum(not m.published(it)[0] for it in epochs)
    return withheld, f"{withheld} healthy epochs withheld their result"


main(play)
