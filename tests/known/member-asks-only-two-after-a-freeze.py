"""Shows members of a crowd losing votes, although a quorum works for the last 9 s of their epoch.

All seven validators are frozen for 14 s. Two stay frozen, behind proxies that answer pings.
With --control only those two freeze.
"""

import signal

from rigs.members import EPOCH_MS, Mesh, proxy
from rigs.small_mesh import CONTROL, PORT, judge

CLIENTS, HOLDERS = 120, [5, 6]


def main():
    votes = [
        (epoch * EPOCH_MS + 500 + 60 * key, key, 0, epoch, 0, HOLDERS[key % 2])
        for epoch in range(3)
        for key in range(CLIENTS)
    ]
    with Mesh(7, votes) as mesh:
        mesh.start()
        mesh.load(
            [*map(mesh.tls_port, range(5)), *(proxy(PORT + 30 + i, mesh, i) for i in HOLDERS)]
        )
        mesh.signal_at(12.2, signal.SIGSTOP, HOLDERS if CONTROL else range(7))
        mesh.signal_at(27, signal.SIGCONT, range(5))
        lost = CLIENTS - mesh.result(2)[0]
        return lost, f"{lost} of {CLIENTS} timely votes did not count"


judge(main)
