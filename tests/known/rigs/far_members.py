"""Far members of a crowd, whose validator freezes behind a proxy, vote so long into each epoch."""

import signal

from rigs.members import EPOCH_MS, Mesh, far_link, proxy
from rigs.small_mesh import CONTROL, PORT

MAJORITY, MINORITY = 20, 5


def play(sent_ms):
    sides = [(0, 3)] * MAJORITY + [(1, 0)] * MINORITY
    votes = [
        (epoch * EPOCH_MS + sent_ms + 20 * key, key, 0, epoch, *side)
        for epoch in range(2)
        for key, side in enumerate(sides)
    ]
    with Mesh(4, votes) as mesh:
        mesh.start()
        doors = [*map(mesh.tls_port, range(3)), proxy(PORT + 30, mesh, 3)]
        round_trip_s = 0.1 if CONTROL else 0.6
        mesh.load([far_link(PORT + 20 + i, it, round_trip_s) for i, it in enumerate(doors)])
        mesh.signal_at(11, signal.SIGSTOP, [3])
        counted, without_hash = mesh.result(1)
        is_wrong = 0 < counted < 2 * MINORITY and not without_hash
        line = f"{len(sides) - counted} of {len(sides)} timely votes did not count"
        return counted < len(sides), line + ", and the minority's hash was published" * is_wrong
