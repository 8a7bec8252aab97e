"""Shows the early voters' hash being published, although no vote could get in for 85% of the epoch.

14 dissenters vote in an epoch's first moments. All the gateways are then killed, and stay down until
after the cutoff, so 34 other keys try every one of them in vain, up to the last call. The validators
know that they have no gateway. But that is only a sign of strain, so the early votes pass for a sample.
With --control the validators are killed in their place, and the result must be withheld.
"""

from rigs.drill import CONTROL, main, need
from rigs.gateways import ALL, GATEWAYS, RIGHT, WRONG, WithGateways

DISSENTERS, HONEST = range(14), range(14, 48)


def play() -> tuple[object, str]:
    m = WithGateways(4, 12000)
    m.up_with_gateways()
    m.until(epoch := int(m.now() + 0.25) + 1)
    need(all(m.send(it, epoch, WRONG) for it in DISSENTERS), "a dissenter got no receipt")
    m.until(epoch + 0.15)
    m.kill(*(ALL if CONTROL else GATEWAYS))
    need(m.now() < epoch + 0.25, "the dissenters were too slow")
    for part in (0.3, 0.6, 0.9):
        m.until(epoch + part)
        need(not any(m.send(it, epoch, RIGHT) for it in HONEST), "a vote got in")
    m.until(epoch + 1.1)
    m.start(*ALL) if CONTROL else m.start_gateways()
    if m.published(epoch)[0] == WRONG:
        return True, "the hash of 14 early keys was published, against 34 that found no gateway"
    return False, "the result was withheld"


main(play)
