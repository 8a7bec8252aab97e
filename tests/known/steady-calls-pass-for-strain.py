"""Shows a stranger taking an epoch's result away, with TLS calls that keep nobody waiting.

One address keeps 300 calls going at each of f + 1 validators. Three keys vote at those validators, on
new connections, and each has its receipt within a second. But a caller's wait is counted from when
the port's queue was last empty, so the validators report waits of 1.5 and 5 s that nobody had.
With --control the stranger makes one call at a time, and the result must be published.
"""

from rigs.calls import WithTls
from rigs.drill import CONTROL, main, need

CALLED, VOTERS = range(2), range(3)


def play() -> tuple[object, str]:
    m = WithTls(4, 12000)
    m.up_with_tls()
    m.until(epoch := int(m.now() + 0.25) + 1)
    for i in CALLED:
        m.call_without_end(i, 1 if CONTROL else 300, 11.8)
    waits = []
    for key in VOTERS:
        m.until(epoch + 0.5 + 0.15 * key)
        waits.append(m.send(CALLED[key % 2], key, epoch, 4) or 4)
    need(max(waits) < 1, f"the calls did keep a voter waiting: {waits}")
    result = m.result(epoch)
    m.say(result, *m.signs(0))
    need(result.get("backers") == len(VOTERS), "a vote did not count")
    if result["hash"]:
        return False, "the result was published"
    return True, f"3 of 3 was withheld, although the slowest receipt took {max(waits):.2f} s"


main(play)
