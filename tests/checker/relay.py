"""A process that carries validators' packets to each other, and cuts or slows them when told to.

It reads JSON lines and answers each. The first lists its links as [caller, callee, callee's port],
and is answered with the port to call for each. Each later one is {"cuts": [[from, to], ...],
"reset": bool, "slow": [from, ...], "delay": seconds}. A cut link loses its packets in silence, as a
dead route does. With `reset` it also forgets its connections, as a firewall or a NAT does, so that
none outlives the cut. All that the slow send arrives `delay` late.
"""

import asyncio
import json
import socket
import sys
from collections import deque
from contextlib import suppress

# Linux hands over a run of packets in one read, and takes one in one write, if asked with these.
UDP_SEGMENT, UDP_GRO = 103, 104

Run = tuple[bytes, list[tuple[int, int, bytes]]]


class End:
    """A socket, which passes what it receives to the link's other end."""

    other: "End"

    def __init__(self, neighbour: tuple[str, int] | None) -> None:
        self.neighbour = neighbour
        self.is_fixed = neighbour is not None
        self.cut = False
        self.delay = 0.0
        # The oldest always lands first, whatever the delay does.
        self.in_flight: deque[Run] = deque()
        self.socket = self.open()

    def open(self) -> socket.socket:
        udp = socket.socket(socket.AF_INET, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        udp.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        udp.setsockopt(socket.SOL_UDP, UDP_GRO, 1)
        udp.bind(("127.0.0.1", 0))
        asyncio.get_running_loop().add_reader(udp, self.receive)
        return udp

    def move(self) -> None:
        """Takes another port, from which the neighbour accepts no packet of an old connection."""
        old, self.socket = self.socket, self.open()
        asyncio.get_running_loop().remove_reader(old)
        old.close()

    def receive(self) -> None:
        with suppress(OSError):
            data, sizes, _, sender = self.socket.recvmsg(1 << 16, socket.CMSG_SPACE(4))
            # A new port may be one that another link has just left, and that its callee still uses.
            if self.is_fixed and sender != self.neighbour:
                return
            self.neighbour = sender
            if not self.cut:
                size = [int.from_bytes(size, sys.byteorder) for _, _, size in sizes]
                split = [(socket.SOL_UDP, UDP_SEGMENT, n.to_bytes(2, sys.byteorder)) for n in size]
                self.in_flight.append((data, split))
                loop = asyncio.get_running_loop()
                loop.call_later(self.delay, self.land) if self.delay else self.land()

    def land(self) -> None:
        data, split = self.in_flight.popleft()
        if self.other.neighbour:
            with suppress(OSError):
                self.other.socket.sendmsg([data], split, 0, self.other.neighbour)


class Link:
    def __init__(self, caller: int, callee: int, port: int) -> None:
        self.near, self.far = End(None), End(("127.0.0.1", port))
        self.near.other, self.far.other = self.far, self.near
        self.ways = {(caller, callee): self.near, (callee, caller): self.far}

    def set(self, cuts: list[list[int]], reset: bool, slow: list[int], delay: float) -> None:
        for ends, source in self.ways.items():
            source.cut = list(ends) in cuts
            source.delay = delay if ends[0] in slow else 0
        if reset and (self.near.cut or self.far.cut):
            self.near.cut = self.far.cut = True
            self.far.move()


async def main() -> None:
    links = [Link(*link) for link in json.loads(input())]
    print([link.near.socket.getsockname()[1] for link in links], flush=True)
    while line := await asyncio.to_thread(sys.stdin.readline):
        order = json.loads(line)
        for link in links:
            link.set(**order)
        print("null", flush=True)


if __name__ == "__main__":
    asyncio.run(main())
