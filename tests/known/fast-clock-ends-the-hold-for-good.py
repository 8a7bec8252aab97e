"""Shows workers whose clocks are 75 s fast giving votes up before their epoch has begun.

Each client votes twice: with a key that comes into force before that epoch, and through servers that
are out of its reach until the epoch before. With --control the clocks are right.
"""

import re

from rigs.fleets import CONTROL, PORT, Mesh, judge, until
from rigs.wires import Tunnel
from rigs.workers import CLIENTS, Workers

AHEAD_S = 0 if CONTROL else 75


def main() -> tuple[object, str]:
    with Mesh(epoch_s=5, compute_s=40) as mesh:
        workers, orders = Workers(mesh), []
        urls = (mesh.dir / "mesh.json").read_text()
        further = re.sub(r"(?<=127\.0\.0\.1:)\d+", lambda port: str(int(port[0]) + 50), urls)
        (mesh.dir / "cut-off.json").write_text(further)
        now = mesh.next_epoch()
        for number, client in enumerate(CLIENTS):
            orders += [workers.with_new_key(f"new-key-{client}")]
            workers.vote(f"new-key-{client}", client, now, AHEAD_S)
            workers.with_founding_key(f"outage-{client}", number)
            workers.vote(f"outage-{client}", client, now, AHEAD_S, "cut-off.json")
        until(mesh.time(now + 2))
        if mesh.order(*orders) > now + 8:
            raise RuntimeError("the registrar was too slow")
        until(mesh.time(now + 7))
        for port in range(PORT, PORT + 10, 2):
            Tunnel(port + 50, port)
        return workers.verdict(now + 8)


judge(main)
