"""Shows a change of committee costing whole epochs, on links so slow that an agreement takes four epochs.

The mesh takes every epoch's votes on those links, until the new era's first epochs open only after their end.
With --control the committee stays, and the same epochs are looked at.
"""

import contextlib
import re
import threading
from typing import Any

from rigs.drill import CONTROL, main, need
from rigs.slow_links import SlowMesh
from rigs.verdict import CannotJudge


class Handing(SlowMesh):
    """The links slow down before the amendment is signed."""

    first_epoch = 0

    def run(self, args: list[Any], *more: Any, **options: Any) -> Any:
        if args[:2] == ["amend", "sign"] and not self.delay:
            self.slow_down(1.0, 4)
            self.wait(9)
        if args[:2] != ["amend", "submit"]:
            return super().run(args, *more, **options)
        if CONTROL:
            self.first_epoch = int(self.now()) + 11
            return super().run(["--version"])
        done = super().run(args, *more, **options)
        self.first_epoch = int(re.findall(r"in force in epoch (\d+)", done.stdout)[0])
        return done


def play() -> tuple[bool, str]:
    m = Handing(5, 1500)
    m.up()

    def vote() -> None:
        while m.procs:
            threading.Thread(target=m.vote, args=(m.count % 4, 9), daemon=True).start()
            m.wait(0.2)

    def hand_over() -> None:
        with contextlib.suppress(CannotJudge):
            m.hand_over(range(5), range(4))

    threading.Thread(target=vote, daemon=True).start()
    threading.Thread(target=hand_over, daemon=True).start()
    need(m.within(60, lambda: m.first_epoch), "the amendment was not applied")
    around = range(m.first_epoch - 3, m.first_epoch + 7)
    need(m.within(35, lambda: m.header(around[-1])), "the mesh stopped")
    empty = [it for it in around if m.header(it)["results"]["count"] == 0]
    return len(empty) > 1, f"{len(empty)} epochs from {around[0]} on counted no vote: {empty}"


main(play)
