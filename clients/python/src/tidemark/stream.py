"""Reads one server's stream of batches.

The results of a million projects take 135 MB as JSON, and no liar may make us read so much. But the
header comes first, and counts the results. So a line may pass the usual limit only if it begins
with a final header, and only by as much as that header's results need.
"""

import asyncio
import contextlib
import re
from collections.abc import AsyncGenerator, Iterator
from typing import Any

from .codec import Invalid, at_most, load
from .shapes import Batch, HeaderReply, ProjectResult, SignedHeader
from .transport import HEADER_BYTES, HEADER_VALUES, Http, parse
from .verify import Genesis

# The longest line that is parsed whole, before anything in it has been verified.
_USUAL_BYTES = 2 << 20
# More than one result takes as JSON.
_RESULT_BYTES = 144
# About how much of a long line is parsed at a time.
_SLICE_BYTES = 256 << 10
# How much the long lines for one batch may take together, though two always fit. A slow batch is
# asked of ever more servers, and each would otherwise send all of it at once.
_SHARED_BYTES = 128 << 20
# The time for a long line while others wait for their turn: seconds, and more at this rate.
_GRACE_S, _LEAST_BYTES_A_SECOND = 8, 2 << 20
_RESULTS = re.compile(rb',\s?"results":\s?\[')


class Streams:
    """The streams of one follower."""

    def __init__(self, genesis: Genesis, http: Http) -> None:
        self._genesis, self._http = genesis, http
        # The turns at reading the long line of one epoch.
        self._turns: dict[int, asyncio.Semaphore] = {}
        self._spares_one = False

    async def batches(self, server: str, epoch: int) -> AsyncGenerator[Batch, None]:
        """A server's batches from an epoch on, verified."""
        url = f"{server}/v1/stream?from={epoch}"
        async with contextlib.aclosing(self._http.pieces(url)) as pieces:
            while True:
                line = bytearray()
                if await _fill(line, pieces, _USUAL_BYTES):
                    reply = parse(line)
                    signed = await self._header(reply, epoch)
                    batch = self._batch(signed, iter([reply.get("results")]))
                else:
                    batch = await self._long_batch(line, pieces, epoch)
                # A stream names the newest era only when it begins, so later handovers must be
                # learned from the batches themselves.
                self._genesis.follow(batch.batch)
                yield batch
                epoch += 1

    async def _long_batch(
        self, line: bytearray, pieces: AsyncGenerator[bytes, None], epoch: int
    ) -> Batch:
        if not (found := _RESULTS.search(line, 0, HEADER_BYTES)):
            raise Invalid("a line is too long")
        signed = await self._header(parse(line[: found.start()] + b"}"), epoch)
        limit = HEADER_BYTES + signed.header.results.count * _RESULT_BYTES
        if epoch not in self._turns:
            self._turns = {epoch: asyncio.Semaphore(max(2, _SHARED_BYTES // limit))}
        async with (turns := self._turns[epoch]):
            clock = asyncio.get_running_loop().time
            deadline = clock() + _GRACE_S + limit / _LEAST_BYTES_A_SECOND
            # One line at a time may be as slow as it likes, or on a slow link none would arrive.
            is_spared, self._spares_one = not self._spares_one, True
            try:
                while len(line) <= limit and not line.endswith(b"\n"):
                    if not is_spared and turns.locked() and clock() > deadline:
                        raise TimeoutError("it keeps other servers waiting")
                    line += await anext(pieces)
            finally:
                self._spares_one &= not is_spared
            if len(line) > limit:
                raise Invalid("a line is too long")
            return await asyncio.to_thread(self._batch, signed, _slices(line, found.end()))

    async def _header(self, reply: Any, epoch: int) -> SignedHeader:
        """Verifies the header first, since only it can bound the work on the results."""
        if not isinstance(reply, dict):
            raise Invalid("a line is not a batch")
        signed = load(HeaderReply, {"batch": at_most(HEADER_VALUES, reply.get("batch"))}).batch
        if signed.header.epoch != epoch:
            raise Invalid("the stream skips or repeats a batch")
        await self._http.before_believing(epoch)
        self._genesis.verify_header(signed)
        return signed

    def _batch(self, signed: SignedHeader, lists: Iterator[Any]) -> Batch:
        results: list[ProjectResult] = []
        for some in lists:
            if not isinstance(some, list) or len(results) + len(some) > signed.header.results.count:
                raise Invalid("the results do not match the signed header")
            results += load(list[ProjectResult], some)
        self._genesis.verify_batch(batch := Batch(signed, results))
        return batch


async def _fill(line: bytearray, pieces: AsyncGenerator[bytes, None], limit: int) -> bool:
    """Reads on to the end of a line that is not blank. Returns False if it passes the limit."""
    while len(line) <= limit and not line.endswith(b"\n"):
        piece = await anext(pieces)
        line += piece if line else piece.lstrip()
    return len(line) <= limit


def _slices(line: bytearray, start: int) -> Iterator[Any]:
    """Parses the list of results that begins here, as several short lists."""
    end = line.find(b"]", start)
    while start < end:
        cut = line.find(b"},", start + _SLICE_BYTES, end) + 1 or end
        if cut - start > 2 * _SLICE_BYTES:
            raise Invalid("a result is too long")
        yield parse(bytearray(b"[") + line[start:cut] + b"]")
        start = cut + 1
