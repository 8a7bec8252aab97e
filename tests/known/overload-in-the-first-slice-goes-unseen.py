"""Shows a calm epoch publishing one dissenter's hash, although every validator said `busy` to 20 keys.

A wave fills all the queues as the epoch begins, and will wait. Within its first half second, 20 keys
then ask every validator with the usual wait, are refused for lack of room, and do not ask again.
Signs in the first slice are ignored.
With --control all this happens a second later, and the result must be withheld.
"""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from rigs.drill import CONTROL, main, need
from rigs.waves import RIGHT, WRONG, Narrow

ALL, HONEST, DISSENTER, WAVE = range(4), range(20), 20, range(21, 21 + 4 * 7 * 48)


def play() -> tuple[object, str]:
    m = Narrow(4, 12000)
    m.up()
    epoch = int(m.now() + 0.5) + 1
    dissent = m.bundle(DISSENTER, epoch, range(2), WRONG)
    honest = [vote for key in HONEST for vote in m.bundle(key, epoch, range(2), RIGHT)]
    wave = [vote for key in WAVE for vote in m.bundle(key, epoch, range(1, 6), RIGHT)]
    m.until(begins := epoch + CONTROL / 12)
    need(set(m.send(0, dissent)) == {"taken"}, "the dissenter got no receipt")
    with ThreadPoolExecutor(32) as pool:
        parts = [wave[at : at + 240] for at in range(0, len(wave), 240)]
        sent = [pool.submit(m.send, at % 4, part, 10_000) for at, part in enumerate(parts)]
        m.until(begins + 0.25 / 12)
        refusals = Counter(word for i in ALL for word in m.send(i, honest))
        m.say(refusals)
        need(m.now() < begins + 0.45 / 12, "the keys were too slow")
    m.say(Counter(word for it in sent for word in it.result()))
    need(set(refusals) == {"busy"}, "a validator had room")
    digest, is_calm = m.published(epoch)
    if digest == WRONG and is_calm:
        return (
            True,
            "a calm epoch published the dissenter's hash, against 20 keys that were refused",
        )
    return digest == WRONG, f"the hash was {digest}"


main(play)
