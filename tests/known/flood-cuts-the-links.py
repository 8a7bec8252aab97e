"""Shows that a stranger with no key cuts the links. It floods the peer ports of two validators of
four, and one of those restarts meanwhile. --control sends no flood.
"""

import multiprocessing
import os
import re
import signal
import socket
import time

from rigs.small_mesh import CONTROL, Mesh, get, judge

SECONDS, VICTIMS = 16, (1, 2)
UDP_SEGMENT = 103


def flood(port, until):
    """Sends what look like the first packets of calls, in runs that leave no gap in a queue."""
    start = bytes([0xC0, 0, 0, 0, 1, 8])
    packets = b"".join(
        start + os.urandom(8) + bytes([0, 0, 0x44, 0x9E]) + os.urandom(1182) for _ in range(50)
    )
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
        sender.setsockopt(socket.SOL_UDP, UDP_SEGMENT, 1200)
        while time.time() < until:
            for length in (60_000, 20_000, 6000, 2400, 1200, 40, 40, 40):
                sender.sendto(packets[:length], ("127.0.0.1", port))


def lost_share(mesh):
    """Of the packets from validator 0 to validator 1, which runs throughout."""
    metrics = get(mesh.api(0) + "/metrics")
    name = mesh.status(1)["name"]
    lost, sent = (
        int(re.search(rf'peer_{what}_packets_total{{peer="{name}"}} (\d+)', metrics)[1])
        for what in ("lost", "sent")
    )
    return lost / sent


def main():
    with Mesh() as mesh:
        mesh.start()
        mesh.next_epoch()
        first, until = mesh.epoch(), time.time() + SECONDS
        for victim in () if CONTROL else VICTIMS:
            port = mesh.port + 2 * victim + 1
            multiprocessing.Process(target=flood, args=(port, until)).start()
        time.sleep(2)
        mesh.stop("v2", signal.SIGKILL)
        mesh.start_validator(2)
        time.sleep(until - time.time() - 0.5)
        due, lost = mesh.epoch() - first, lost_share(mesh)
        made = min(mesh.status(i)["next"] for i in range(mesh.n)) - first
        line = f"every validator had {max(made, 0)} of the {due} batches, and a link lost {lost:.0%} of its packets"
        return made < due - 1 or lost > 0.05, line


judge(main)
