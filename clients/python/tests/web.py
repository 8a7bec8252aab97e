"""A small server of cleartext HTTP/2 on loopback, which answers as a test's function tells it to."""

import asyncio
import contextlib
import inspect
import json
import threading
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from dataclasses import dataclass, field
from typing import Any, cast

from h2 import events
from h2.config import H2Configuration
from h2.connection import H2Connection
from h2.exceptions import ProtocolError


@dataclass
class Request:
    host: str
    path: str
    query: str
    connection: object
    body: bytes = b""


@dataclass
class Response:
    # If the pieces of a body raise `ConnectionError`, the stream is reset.
    body: bytes | AsyncIterator[bytes] = b""
    status: int = 200
    headers: dict[str, str] = field(default_factory=dict)


# Gives the reply to a request.
Script = Callable[[Request], Response | Awaitable[Response]]


def json_response(value: Any, status: int = 200) -> Response:
    return Response(json.dumps(value).encode() + b"\n", status)


def problem(code: str, status: int, message: str = "No.", **rest: Any) -> Response:
    return json_response({"code": code, "message": message, "status": status} | rest, status)


class _Connection(asyncio.Protocol):
    def __init__(self, script: Script, bugs: list[Exception]) -> None:
        self.script, self.bugs = script, bugs
        self.h2 = H2Connection(H2Configuration(client_side=False))
        self.requests: dict[int, Request] = {}
        self.tasks: dict[int, asyncio.Task[None]] = {}
        self.has_heard = asyncio.Event()
        self.transport: asyncio.Transport | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self.h2.initiate_connection()
        self.flush()

    def connection_lost(self, _: Exception | None) -> None:
        self.close()

    def close(self) -> None:
        if self.transport:
            self.transport.abort()
        for task in self.tasks.values():
            task.cancel()

    def flush(self) -> None:
        if self.transport and not self.transport.is_closing():
            self.transport.write(self.h2.data_to_send())

    def data_received(self, data: bytes) -> None:
        for event in self.h2.receive_data(data):
            match event:
                case events.RequestReceived(stream_id=stream):
                    headers = {name: value.decode() for name, value in event.headers}
                    path, _, query = headers[b":path"].partition("?")
                    self.requests[stream] = Request(headers[b":authority"], path, query, self)
                case events.DataReceived(stream_id=stream):
                    self.requests[stream].body += event.data
                    self.h2.acknowledge_received_data(event.flow_controlled_length, stream)
                case events.StreamEnded(stream_id=stream):
                    self.tasks[stream] = asyncio.create_task(self.answer(stream))
                case events.StreamReset(stream_id=stream) if stream in self.tasks:
                    self.tasks[stream].cancel()
        self.flush()
        self.has_heard.set()

    async def answer(self, stream: int) -> None:
        try:
            reply = self.script(self.requests.pop(stream))
            reply = await reply if inspect.isawaitable(reply) else reply
            self.h2.send_headers(stream, [(":status", str(reply.status)), *reply.headers.items()])
            self.flush()
            if isinstance(reply.body, bytes):
                await self.send(stream, reply.body)
            else:
                async for piece in reply.body:
                    await self.send(stream, piece)
            self.h2.end_stream(stream)
        except ConnectionError:
            self.h2.reset_stream(stream, error_code=2)
        except ProtocolError:
            pass  # The client has left.
        except Exception as bug:
            self.bugs.append(bug)
        self.flush()

    async def send(self, stream: int, data: bytes) -> None:
        sent = 0
        while sent < len(data):
            room = min(self.h2.local_flow_control_window(stream), self.h2.max_outbound_frame_size)
            if room:
                self.h2.send_data(stream, data[sent : sent + room])
                self.flush()
                sent += room
            else:
                self.has_heard.clear()
                await self.has_heard.wait()


@contextlib.asynccontextmanager
async def servers(*scripts: Script) -> AsyncIterator[list[str]]:
    """Starts a server for each script, and gives their URLs. A script that raises fails the test."""
    bugs: list[Exception] = []

    async def start(script: Script) -> str:
        def accept() -> _Connection:
            return stack.enter_context(contextlib.closing(_Connection(script, bugs)))

        server = await asyncio.get_running_loop().create_server(accept, "127.0.0.1", 0)
        stack.callback(server.close)
        return f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"

    try:
        with contextlib.ExitStack() as stack:
            yield [await start(script) for script in scripts]
    finally:
        if bugs:
            raise AssertionError("a server's script failed") from bugs[0]


@contextlib.contextmanager
def in_background() -> Iterator[Callable[[Script], str]]:
    """Gives a function that starts a server on another thread, and returns its URL."""
    loop, stack = asyncio.new_event_loop(), contextlib.AsyncExitStack()
    (thread := threading.Thread(target=loop.run_forever)).start()

    def start(script: Script) -> str:
        starting = stack.enter_async_context(servers(script))
        return asyncio.run_coroutine_threadsafe(starting, loop).result()[0]

    try:
        yield start
    finally:
        loop.call_soon_threadsafe(loop.stop)
        thread.join()
        with asyncio.Runner(loop_factory=lambda: loop) as runner:
            runner.run(stack.aclose())
