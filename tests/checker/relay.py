"""A process that carries validators' connections to each other, and cuts or slows them when told to.

It reads JSON lines and answers each. The first lists its links as [caller, callee, callee's port],
and is answered with the port to call for each. Each later one is {"cuts": [[from, to], ...],
"reset": bool, "slow": [from, ...], "delay": seconds}. A cut link holds its bytes in silence, as a
dead route does, or with `reset` drops its connections, as a firewall does. All that the slow send
arrives `delay` late.
"""

import asyncio
import json
import sys
from asyncio import Event, StreamReader, StreamWriter
from collections import deque
from contextlib import suppress


class Way:
    """One direction of a link."""

    def __init__(self) -> None:
        self.passable = Event()
        self.delay = 0.0

    async def pump(self, reader: StreamReader, writer: StreamWriter) -> None:
        in_flight: deque[bytes] = deque()  # the oldest always lands first, whatever the delay does

        def land() -> None:
            data = in_flight.popleft()
            if not writer.is_closing():
                writer.write(data)

        with suppress(OSError):
            while data := await reader.read(1 << 16):
                while not self.passable.is_set():
                    await self.passable.wait()
                in_flight.append(data)
                asyncio.get_running_loop().call_later(self.delay, land) if self.delay else land()
                await writer.drain()
        await self.passable.wait()
        while in_flight:
            await asyncio.sleep(0.01)
        writer.close()


class Link:
    def __init__(self, caller: int, callee: int, port: int) -> None:
        self.port = port
        self.ways = {(caller, callee): Way(), (callee, caller): Way()}
        self.refusing = False
        self.writers: set[StreamWriter] = set()
        self.set([], reset=False, slow=[], delay=0)

    def set(self, cuts: list[list[int]], reset: bool, slow: list[int], delay: float) -> None:
        for ends, way in self.ways.items():
            way.passable.clear() if list(ends) in cuts else way.passable.set()
            way.delay = delay if ends[0] in slow else 0
        self.refusing = reset and any(list(ends) in cuts for ends in self.ways)
        if self.refusing:
            for writer in self.writers:
                writer.transport.abort()

    async def carry(self, from_caller: StreamReader, to_caller: StreamWriter) -> None:
        with suppress(OSError):
            if not self.refusing:
                from_callee, to_callee = await asyncio.open_connection("127.0.0.1", self.port)
                out, back = self.ways.values()
                self.writers |= {to_caller, to_callee}
                await asyncio.gather(
                    out.pump(from_caller, to_callee), back.pump(from_callee, to_caller)
                )
                self.writers -= {to_caller, to_callee}
        to_caller.close()


async def main() -> None:
    links = [Link(*link) for link in json.loads(input())]
    servers = [await asyncio.start_server(link.carry, "127.0.0.1", 0) for link in links]
    print([server.sockets[0].getsockname()[1] for server in servers], flush=True)
    while line := await asyncio.to_thread(sys.stdin.readline):
        order = json.loads(line)
        for link in links:
            link.set(**order)
        print("null", flush=True)


if __name__ == "__main__":
    asyncio.run(main())
