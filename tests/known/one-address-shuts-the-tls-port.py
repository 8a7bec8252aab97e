"""Shows one address with no key keeping other addresses' new connections out of a validator.

The stranger calls the port for TLS as fast as one process can, and drops each call that is not taken
at once. The kernel's queue has 1,024 places and knows no addresses, so it drops most calls of others
too. 24 keys at another address each allow 4 s, where our clients leave after 1.5 s.
With --control the stranger keeps only 300 calls going, and every key must get a receipt.
"""

from concurrent.futures import ThreadPoolExecutor

from rigs.calls import WithTls
from rigs.drill import CONTROL, main


def play() -> tuple[object, str]:
    m = WithTls(4, 12000)
    m.up_with_tls()
    m.until(epoch := int(m.now() + 0.25) + 1)
    m.call_without_end(0, 300 if CONTROL else 2000, 11.8, 0.02)

    def vote(key: int) -> float | None:
        m.until(epoch + 0.2 + 0.02 * key)
        return m.send(0, key, epoch, 4)

    with ThreadPoolExecutor(m.KEYS) as pool:
        waits = list(pool.map(vote, range(m.KEYS)))
    m.until(epoch + 1.05)
    m.say(sorted(round(it, 2) for it in waits if it))
    out = waits.count(None)
    return out, f"{out} of {m.KEYS} new clients were kept out for 4 s"


main(play)
