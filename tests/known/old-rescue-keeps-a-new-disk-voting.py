"""Shows a new disk that never gets ready while one member is down, long after a rescue that lost attestations.

Seven change their coin, lose every disk, and hold a rescue with `without_entries`, until all are ready. Later
one is down, and another's disk is replaced, without that setting. With --control nobody is down.
"""

import glob

from rigs.drill import CONTROL, Mesh, main, need

ALL = list(range(7))


def play() -> tuple[bool, str]:
    m = Mesh(7, 700)
    m.up()
    m.hand_over(ALL, ALL)
    need(
        m.within(60, lambda: len(glob.glob(m.file("validator-*", "*.share"))) == 7),
        "old shares are left",
    )
    m.kill(*ALL)
    m.wipe(*ALL)
    m.rescue(ALL)
    m.env = {i: {"TIDEMARK_WITHOUT_ENTRIES": "true"} for i in ALL}
    m.start(*ALL)
    need(m.all_ready(ALL, 70), "the rescued did not get ready")
    m.env = {}
    m.kill(*([6] if CONTROL else [5, 6]))
    m.wipe(6)
    m.start(6)
    return not m.all_ready([6], 50), f"the new disk is {m.state(6)}: {m.status(6).get('history')}"


main(play)
