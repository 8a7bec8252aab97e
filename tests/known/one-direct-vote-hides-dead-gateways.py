"""Shows validators forgetting for good that their published gateways are dead, after one vote each.

All the gateways are killed. One vote then comes at each validator's own port, as from its operator. In the
next epoch 20 keys find no gateway, and a dissenter at a validator's own port decides the result.
With --control those first votes are left out, and the result must be withheld.
"""

import json
import time

from rigs.drill import CONTROL, main, need
from rigs.gateways import ALL, GATEWAYS, RIGHT, WRONG, WithGateways

HONEST, DISSENTER = range(20), 20


def play() -> tuple[object, str]:
    m = WithGateways(4, 12000)
    m.up_with_gateways()
    m.wait(0.1)
    m.kill(*GATEWAYS)
    time.sleep(2.5)
    need(CONTROL or all(m.vote(i) for i in ALL), "a validator refused a vote")
    m.until((epoch := int(m.now()) + 1) + 0.1)
    need(not any(m.send(it, epoch, RIGHT) for it in HONEST), "a gateway runs")
    m.post = lambda _, vote: m.get(0, "/v1/submission?sole=true", json.loads(vote))[0] == 200
    need(m.send(DISSENTER, epoch, WRONG), "the dissenter got no receipt")
    if m.published(epoch)[0] == WRONG:
        return True, "the dissenter's hash was published, against 20 keys that found no gateway"
    return False, "the result was withheld"


main(play)
