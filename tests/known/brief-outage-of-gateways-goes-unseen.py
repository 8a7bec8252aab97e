"""Shows a calm epoch publishing one dissenter's hash, after all the gateways were down for a second.

20 keys try every gateway in that second, and do not ask again. A validator's own lapse of that length
strains an epoch, but its gateways are missed only after 1.5 s.
With --control they are down for 3 s, and the result must be withheld.
"""

from rigs.drill import CONTROL, main, need
from rigs.gateways import GATEWAYS, RIGHT, WRONG, WithGateways

HONEST, DISSENTER = range(20), 20


def play() -> tuple[object, str]:
    m = WithGateways(4, 12000)
    m.up_with_gateways()
    m.until((epoch := int(m.now() + 0.25) + 1) + 0.05)
    need(m.send(DISSENTER, epoch, WRONG), "the dissenter got no receipt")
    m.until(epoch + 2 / 12)
    m.kill(*GATEWAYS)
    need(not any(m.send(it, epoch, RIGHT) for it in HONEST), "a gateway runs")
    m.until(epoch + (5 if CONTROL else 2.9) / 12)
    m.start_gateways()
    need(CONTROL or m.now() < epoch + 3.4 / 12, "the gateways were too slow to start")
    if m.published(epoch)[0] == WRONG:
        return True, "the dissenter's hash was published, against 20 keys that found no gateway"
    return False, "the result was withheld"


main(play)
