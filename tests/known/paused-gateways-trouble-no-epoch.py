"""Shows a calm epoch publishing one dissenter's hash, after an outage of every gateway for 5 s of it.

The gateways' URLs are published, and their validators hear them. They are paused from 1 to 6 s into
a 12 s epoch. Meanwhile 20 keys each give every gateway a second for its TLS handshake, and then give
up. A silent gateway shows only a sign of waiting, and those count only in the last call.
With --control the gateways are down for those 5 s, and not paused, and the result must be withheld.
"""

import signal
from concurrent.futures import ThreadPoolExecutor

from rigs.drill import CONTROL, main, need
from rigs.gateways import GATEWAYS, RIGHT, WRONG, WithGateways

HONEST, DISSENTER = range(20), 20


def play() -> tuple[object, str]:
    m = WithGateways(4, 12000)
    m.up_with_gateways()
    m.until((epoch := int(m.now() + 0.25) + 1) + 0.02)
    need(m.send(DISSENTER, epoch, WRONG), "the dissenter got no receipt")
    m.until(epoch + 1 / 12)
    m.kill(*GATEWAYS) if CONTROL else m.signal(signal.SIGSTOP, *GATEWAYS)
    with ThreadPoolExecutor(len(HONEST)) as pool:
        served = list(pool.map(lambda it: m.send(it, epoch, RIGHT), HONEST))
    m.until(epoch + 6 / 12)
    m.start_gateways() if CONTROL else m.signal(signal.SIGCONT, *GATEWAYS)
    need(not any(served), "a vote got a receipt during the outage")
    digest, is_calm = m.published(epoch)
    if digest == WRONG and is_calm:
        return (
            True,
            "a calm epoch published the dissenter's hash, against 20 keys that were kept out",
        )
    return (
        digest == WRONG,
        f"the hash was {digest}, and the epoch was {'calm' if is_calm else 'troubled'}",
    )


main(play)
