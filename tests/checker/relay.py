"""A process that carries validators' connections to each other, and cuts them when told to.

It reads JSON lines and answers each. The first lists its links as [caller, callee, callee's port],
and is answered with the port to call for each. Each later one is {"cuts": [[from, to], ...],
"reset": bool}. A cut link holds its bytes in silence, as a dead route does, or with `reset` drops
its connections, as a firewall does.
"""

import asyncio
import json
import sys
from asyncio import Event, StreamReader, StreamWriter
from contextlib import suppress


async def pump(reader: StreamReader, writer: StreamWriter, passable: Event) -> None:
    with suppress(OSError):
        while data := await reader.read(1 << 16):
            while not passable.is_set():
                await passable.wait()
            writer.write(data)
            await writer.drain()
    await passable.wait()
    writer.close()


class Link:
    def __init__(self, caller: int, callee: int, port: int) -> None:
        self.port = port
        self.passable = {(caller, callee): Event(), (callee, caller): Event()}
        self.refusing = False
        self.writers: set[StreamWriter] = set()
        self.cut([], reset=False)

    def cut(self, cuts: list[list[int]], reset: bool) -> None:
        for way, passable in self.passable.items():
            passable.clear() if list(way) in cuts else passable.set()
        self.refusing = reset and any(list(way) in cuts for way in self.passable)
        if self.refusing:
            for writer in self.writers:
                writer.transport.abort()

    async def carry(self, from_caller: StreamReader, to_caller: StreamWriter) -> None:
        with suppress(OSError):
            if not self.refusing:
                from_callee, to_callee = await asyncio.open_connection("127.0.0.1", self.port)
                out, back = self.passable.values()
                self.writers |= {to_caller, to_callee}
                await asyncio.gather(
                    pump(from_caller, to_callee, out), pump(from_callee, to_caller, back)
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
            link.cut(**order)
        print("null", flush=True)


if __name__ == "__main__":
    asyncio.run(main())
