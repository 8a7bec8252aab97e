"""HTTP requests to servers that may be down, slow or lying.

Connections stay open between requests. Every reply has a size limit. The callers put an overall
deadline on every wait, so a server cannot prolong one by sending a byte at a time.
"""

import asyncio
import json
import time
from collections import defaultdict
from collections.abc import AsyncGenerator, Mapping
from typing import Any

import aiohttp

from .codec import Invalid, load
from .shapes import SignedHeader
from .verify import Genesis

MAX_REPLY_BYTES = 32 << 20
_MAX_PROBLEM_BYTES = 16 << 10
# The limit on a reply that lists handovers.
_MAX_HANDOVERS_BYTES = 1 << 20
# How long to stop asking a server for handovers after it named a new era and did not prove it.
# Otherwise a liar could make us fetch and parse megabytes with every receipt.
_ERA_DISBELIEF_S = 20
# Servers close a connection that has been idle for 60 s.
_KEEP_OPEN_S = 50
# A stream sends a blank line every five seconds, so this much silence means that it is dead.
_SILENCE_S = 15


class Refused(Exception):
    """A server's refusal. Nothing is promised, but a batch may still list a refused submission."""

    def __init__(self, code: str, message: str, retry_after: float | None = None) -> None:
        super().__init__(message)
        self.code = code
        self.retry_after = retry_after
        """How many seconds to wait before asking this server again. None if that cannot help."""
        self.headers: Mapping[str, str] = {}

    @classmethod
    def from_problem(cls, problem: Any) -> "Refused":
        """Reads the API's description of a problem."""
        if not isinstance(problem, dict):
            raise Invalid("the reply is not a problem")
        ms = problem.get("retry_after_ms")
        retry_after = ms / 1000 if isinstance(ms, int) and 0 <= ms < 2**64 else None
        return cls(str(problem.get("code")), str(problem.get("message")), retry_after)


class Unavailable(TimeoutError):
    """No server gave a verifiable answer in time. Asking or sending again is always safe."""


# The ways in which one server can fail us.
FAILURES = (Refused, Invalid, OSError, aiohttp.ClientError)


class Http:
    """A pool of connections, each opened when it is first needed.

    Every reply names the newest era that its server knows. If `genesis` does not know that era, the
    handovers are fetched from the same server before the reply is read.
    """

    def __init__(self, genesis: Genesis | None = None) -> None:
        self._genesis = genesis
        # Held while a server's handovers are fetched, so that many replies cause one request.
        self._learning: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._disbelieved_until: dict[str, float] = {}
        self._session: aiohttp.ClientSession | None = None

    async def aclose(self) -> None:
        if self._session:
            await self._session.close()

    async def fetch(self, url: str, body: Any = None, limit: int = MAX_REPLY_BYTES) -> Any:
        """GETs JSON, or POSTs it if there is a body."""
        async with await self._open(url, body) as reply:
            return _parse(await _read(reply, limit))

    async def post(self, url: str, body: Any, limit: int) -> tuple[Any, Mapping[str, str]]:
        """The reply's JSON or its refusal, and its headers."""
        try:
            async with await self._open(url, body) as reply:
                return _parse(await _read(reply, limit)), reply.headers
        except Refused as refusal:
            return refusal, refusal.headers

    async def lines(self, url: str) -> AsyncGenerator[Any, None]:
        """Each line of a stream as JSON, leaving out the blank ones."""
        async with await self._open(url, None) as reply:
            unfinished = bytearray()
            async for chunk in reply.content.iter_any():
                whole, newline, rest = chunk.rpartition(b"\n")
                if newline:
                    for line in filter(bytearray.strip, (unfinished + whole).strip().splitlines()):
                        yield _parse(line)
                    unfinished.clear()
                unfinished += rest
                if len(unfinished) > MAX_REPLY_BYTES:
                    raise Invalid("a line is too long")
        raise ConnectionError("the stream ended")

    async def _open(self, url: str, body: Any) -> aiohttp.ClientResponse:
        """The reply if it is a success. Otherwise this raises the problem that it states."""
        reply = await self._request(url, body)
        try:
            await self._learn(url.rpartition("/v1/")[0], reply.headers.get("tidemark-era", ""))
            if reply.status != 200:
                refusal = Refused.from_problem(_parse(await _read(reply, _MAX_PROBLEM_BYTES)))
                refusal.headers = reply.headers
                raise refusal
        except BaseException:
            reply.release()
            raise
        return reply

    async def _learn(self, server: str, era: str) -> None:
        """Fetches and verifies a server's handovers, until `era` is known or none is new."""
        genesis = self._genesis
        while genesis and era.isdecimal() and len(genesis.eras) <= int(era[:20]):
            known = len(genesis.eras)
            async with self._learning[server]:
                if len(genesis.eras) > known:
                    continue
                if time.monotonic() < self._disbelieved_until.get(server, 0):
                    return
                url = f"{server}/v1/handovers?after={known - 1}"
                async with await self._request(url, None) as reply:
                    # An honest server may be busy, so it is asked again after its next reply.
                    if reply.status != 200:
                        return
                    self._disbelieved_until[server] = time.monotonic() + _ERA_DISBELIEF_S
                    headers = _parse(await _read(reply, _MAX_HANDOVERS_BYTES))
                for header in load(list[SignedHeader], headers):
                    genesis.follow(header)
                if len(genesis.eras) > known:
                    del self._disbelieved_until[server]

    async def _request(self, url: str, body: Any) -> aiohttp.ClientResponse:
        session = self._session = self._session or _new_session()
        method = "GET" if body is None else "POST"
        try:
            return await session.request(method, url, json=body, allow_redirects=False)
        except (aiohttp.ServerDisconnectedError, aiohttp.ClientOSError):
            # An idle connection may have died unnoticed, and any request may be repeated.
            return await session.request(method, url, json=body, allow_redirects=False)


def _new_session() -> aiohttp.ClientSession:
    return aiohttp.ClientSession(
        # With a limit on all connections together, servers that hang could use it up.
        connector=aiohttp.TCPConnector(limit=0, limit_per_host=64, keepalive_timeout=_KEEP_OPEN_S),
        timeout=aiohttp.ClientTimeout(sock_connect=_SILENCE_S, sock_read=_SILENCE_S),
        cookie_jar=aiohttp.DummyCookieJar(),
        # A small compressed reply could unpack to any size.
        headers={"Accept-Encoding": "identity"},
        auto_decompress=False,
    )


async def _read(reply: aiohttp.ClientResponse, limit: int) -> bytearray:
    body = bytearray()
    async for chunk in reply.content.iter_any():
        body += chunk
        if len(body) > limit:
            raise Invalid("the reply is too long")
    return body


def _parse(text: bytearray) -> Any:
    try:
        return json.loads(text)
    except (ValueError, RecursionError) as error:
        raise Invalid("the reply is not JSON") from error
