"""Shows that HTTP/2 pollers are still charged for every request, and closed. 400 connections, where 900 should fit,
each ask for /livez 1,500 times, one at a time, with a token of 200 bytes. No request caches a header.
With --control they make the same requests in HTTP/1.1.
"""

import os
import socket
from typing import BinaryIO

from rigs.fleets import CONTROL, PORT, Mesh, judge

CONNECTIONS, ROUNDS = int(os.environ.get("CONNECTIONS", 400)), int(os.environ.get("ROUNDS", 1500))
TOKEN = b"t" * int(os.environ.get("TOKEN", 200))


def frame(kind: int, flags: int, stream: int, payload: bytes = b"") -> bytes:
    return len(payload).to_bytes(3) + bytes([kind, flags]) + stream.to_bytes(4) + payload


def request(turn: int) -> bytes:
    if CONTROL:
        return b"HEAD /livez HTTP/1.1\r\nhost: v\r\nauthorization: " + TOKEN + b"\r\n\r\n"
    length = bytes([len(TOKEN)] if len(TOKEN) < 127 else [127, len(TOKEN) - 127])
    return frame(
        1, 5, 2 * turn + 1, b"\x02\x04HEAD\x86\x04\x06/livez\x01\x01v\x1f\x08" + length + TOKEN
    )


def is_answered(file: BinaryIO) -> bool:
    while head := file.readline() if CONTROL else file.read(9):
        if not CONTROL:
            file.read(int.from_bytes(head[:3]))
        if head == b"\r\n" if CONTROL else head[3] < 2 and head[4] & 1:
            return True
    return False


def main() -> tuple[bool, str]:
    with Mesh(epoch_s=3):
        files, first = {}, None
        for _ in range(CONNECTIONS):
            it = socket.create_connection(("127.0.0.1", PORT + 2), timeout=30)
            files[it] = it.makefile("rb")
            if not CONTROL:
                it.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0))
                files[it].peek(1), it.sendall(frame(4, 1, 0))
        for turn in range(ROUNDS):
            for step in (lambda it: it.send(request(turn)), lambda it: is_answered(files[it])):
                for it in [*files]:
                    try:
                        is_open = step(it)
                    except ConnectionError:
                        is_open = False
                    if not is_open:
                        del files[it]
                        first = first or turn
        closed = CONNECTIONS - len(files)
        return (
            closed > 0,
            f"{closed} of {CONNECTIONS} pollers were closed, the first at its request {first}",
        )


judge(main)
