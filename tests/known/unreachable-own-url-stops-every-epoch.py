"""Shows every epoch of a sound mesh being stopped, because validators cannot reach their own URLs.

There is no gateway. Each published URL is a proxy that ends TLS under a private root, which the clients
trust and the validators were never told of. A router that lets nobody inside call its outer address would do
as well. Twenty keys of one worker vote alike at the first validator, and all get receipts.
With --control the validators trust that root, and the hash must be published.
"""

from rigs.drill import CONTROL, main, need
from rigs.gateways import ALL, RIGHT
from rigs.proxies import BehindProxies


def play() -> tuple[object, str]:
    m = BehindProxies(4, 6000)
    m.up_behind_proxies([m.api(it) for it in ALL], 502, is_trusted=CONTROL)
    epochs = range(int(m.now()) + 2, int(m.now()) + 5)
    for epoch in epochs:
        m.until(epoch + 0.05)
        need(all(m.send(it, epoch, RIGHT) for it in range(20)), "a vote got no receipt")
    need(m.all_ready(ALL, 1), "a validator is not ready")
    if all(m.published(it)[0] is None for it in epochs):
        return True, "every epoch withheld a hash that 20 of 20 backed, with all validators ready"
    return False, "the hash was published"


main(play)
