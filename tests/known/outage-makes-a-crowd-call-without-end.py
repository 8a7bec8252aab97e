"""While there was no quorum, each lone client of a crowd called every validator, and the dead ones again and again.

600 clients vote once an epoch. At a crest, 8 of 25 validators are killed, and a ninth is frozen. The kernel counts the
calls of the next three epochs. Validators call their dead peers too, so the load is then frozen for an epoch, and the
calls of that epoch are taken off. A client may make 1.5 calls an epoch, of which 0.5 may be accepted. In the first
epoch, the clients of the nine may also call until they have found one of the 16.

With --control the ninth is not frozen, so the quorum stays.
"""

import signal
import sys
from itertools import pairwise

from rigs.crowd import Crowd, calls
from rigs.verdict import CannotJudge, conclude

CLIENTS, IS_CONTROL = 600, "--control" in sys.argv
MOST_CALLS, MOST_ACCEPTED, DISPLACED = 1.5, 0.5, 9 / 25


def play() -> tuple[bool, str]:
    crowd.start(CLIENTS, epochs=4)
    crowd.wait_until(12)
    marks = [calls()]
    crowd.wait_until(14)
    for validator in crowd.validators[17:]:
        validator.kill()
    if not IS_CONTROL:
        crowd.validators[16].send_signal(signal.SIGSTOP)
    for second in 24, 36, 48, 60:
        crowd.wait_until(second)
        marks.append(calls())
        if second == 48:
            crowd.load.send_signal(signal.SIGSTOP)
    if (states := crowd.states(range(16))) != {"ready" if IS_CONTROL else "no_quorum"}:
        raise CannotJudge(f"the live validators' states are {states}")
    if (counted := crowd.counted(0)) < 0.99 * CLIENTS:
        raise CannotJudge(f"only {counted} of {CLIENTS} votes counted before any fault")

    def of_clients(kind: int) -> list[float]:
        *epochs, idle = (b[kind] - a[kind] for a, b in pairwise(marks))
        shares = zip(epochs, (10 / 12, 1, 1), strict=True)
        return [round((all_ - idle * share) / CLIENTS, 2) for all_, share in shares]

    begun, accepted = of_clients(0), of_clients(1)
    most_begun = max(begun[0] - DISPLACED * 25 / 16, *begun[1:])
    most_accepted = max(accepted[0] - DISPLACED, *accepted[1:])
    shows = most_begun > MOST_CALLS or most_accepted > MOST_ACCEPTED
    excess = "a few" if most_begun < 2 and most_accepted <= MOST_ACCEPTED else "far"
    line = f"for each client, by epoch: {begun} calls, {accepted} accepted"
    return shows, line + f", which is {excess} too many" * shows


crowd = Crowd()
conclude(play, 200, crowd.close)
