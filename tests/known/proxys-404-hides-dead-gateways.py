"""Shows a calm epoch publishing one dissenter's hash, while a proxy answers 404 for every dead gateway.

Each published URL is a proxy that drops its route when the gateway behind it has stopped, as those do
that find their servers through Docker or Kubernetes. The gateways are killed just after an epoch's
first vote. With --control the proxy answers 503 instead, and the result must be withheld.
"""

from rigs.drill import CONTROL, main, need
from rigs.gateways import GATEWAYS, RIGHT, WRONG
from rigs.proxies import BehindProxies

HONEST, DISSENTER = range(20), 20


def play() -> tuple[object, str]:
    m = BehindProxies(4, 12000)
    m.up_behind_proxies([m.api(it) for it in GATEWAYS], 503 if CONTROL else 404, is_trusted=True)
    m.start_gateways()
    m.until((epoch := int(m.now() + 0.25) + 1) + 0.02)
    need(m.send(DISSENTER, epoch, WRONG), "the dissenter got no receipt")
    m.kill(*GATEWAYS)
    for tenth in range(1, 10):
        m.until(epoch + tenth / 10)
        need(not any(m.send(it, epoch, RIGHT) for it in HONEST), "a gateway runs")
    digest, is_calm = m.published(epoch)
    if digest == WRONG:
        return True, "the dissenter's hash was published, against 20 keys that found no gateway"
    return False, f"the result was withheld, and the epoch was {'calm' if is_calm else 'troubled'}"


main(play)
