"""Shows an epoch losing its results, although a quorum took votes throughout, and at most f were away.

The network has 50,000 keys, and seven validators. Two are cut off from the rest from 2 to 6 s into an
epoch. Once they are ready again, a third is killed. The two have signed refusals within 6.5 s of the
cutoff, so they deny having taken the last call's votes, and only four are left to say that they did.
With --control the network has 40,000 keys, so that nobody signs, and the result must be published.
"""

import subprocess

from rigs.drill import CONTROL, main, need
from rigs.waves import RIGHT, Narrow

ALL, CUT_OFF, KILLED = range(7), range(2), 2


class Spread(Narrow):
    """Each validator has an address of its own."""

    KEYS, LEAD = 24, 4096

    def peer(self, i: int) -> str:
        return f"127.0.1.{i + 1}:{self.port + 2 * i + 1}"

    def cut(self, action: str) -> None:
        for a, b in ((a, b) for a in ALL for b in ALL if (a in CUT_OFF) != (b in CUT_OFF)):
            rule = f"ip rule {action} from 127.0.1.{a + 1} to 127.0.1.{b + 1} pref 1 blackhole"
            subprocess.run(rule.split(), check=True)


def play() -> tuple[object, str]:
    # The rule for local addresses comes first, unless it is moved.
    for rule in ("ip rule add pref 9 lookup local", "ip rule del pref 0"):
        subprocess.run(rule.split(), check=True)
    m = Spread(7, 12000, scale=1 if CONTROL else 1.25)
    m.up()
    epoch, keys = int(m.now() + 0.25) + 1, iter(range(m.KEYS))

    def vote(second: float, i: int) -> None:
        m.until(epoch + second / 12)
        words = m.send(i, m.bundle(next(keys), epoch, range(2), RIGHT))
        need(set(words) == {"taken"}, f"validator {i} said {words} at {second} s")

    vote(1.5, 6)
    m.cut("add")
    for second in (2.5, 3.5, 4.5, 5.5):
        vote(second, 6)
    need(m.status(0).get("state") != "ready", "the cut did not hold")
    m.cut("del")
    need(m.all_ready(ALL, 0.2), "the two did not return")
    vote(7.8, 0)
    m.kill(KILLED)
    for second, i in zip((8.5, 9, 9.5, 10, 10.5, 11), (0, 1, 3, 4, 5, 6), strict=True):
        vote(second, i)
    if m.published(epoch)[0]:
        return False, "the result was published"
    return True, "12 of 12 was withheld, although every vote had its receipt at the first try"


main(play)
