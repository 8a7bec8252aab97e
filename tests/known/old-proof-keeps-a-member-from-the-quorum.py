"""Shows members of a crowd losing votes, although a quorum works for the last 9 s of their epoch.

They vote in an outage, and their validator shows them its proof. The quorum returns, and their validator
and three others of 13 freeze. With --control there is no outage before that.
"""

import signal

from rigs.members import EPOCH_MS, Mesh
from rigs.small_mesh import CONTROL, judge

CLIENTS, FIRST, THEN = 200, [] if CONTROL else range(4, 9), range(9, 13)


def main():
    votes = [
        (epoch * EPOCH_MS + (3400 if CONTROL else 300) + 5 * key, key, 0, epoch, 0, THEN[key % 4])
        for epoch in range(2)
        for key in range(CLIENTS)
    ]
    with Mesh(13, votes) as mesh:
        mesh.start()
        mesh.load()
        mesh.signal_at(9.5, signal.SIGSTOP, FIRST)
        mesh.signal_at(15, signal.SIGCONT, FIRST)
        mesh.signal_at(15.2, signal.SIGSTOP, THEN)
        lost = CLIENTS - mesh.result(1)[0]
        return lost, f"{lost} of {CLIENTS} timely votes did not count"


judge(main)
