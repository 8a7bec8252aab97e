"""Waits for a call on the Rust client, in a thread or in an event loop.

Either way the call is stopped if the wait is, as by Ctrl-C or by cancelling the task.
"""

import asyncio
import itertools
from collections.abc import Callable
from typing import TypeVar
from weakref import WeakKeyDictionary

from . import _native

T = TypeVar("T")

# Making dataclasses of this many rows takes a few milliseconds.
_MOST_ROWS_IN_THE_LOOP = 1000


def blocking(call: "_native.Call[T]") -> T:
    try:
        return call.wait()
    except BaseException:
        call.cancel()
        raise


class _Waiters:
    """The tasks of one event loop that wait for calls."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.bell = _native.Bell()
        self.numbers = itertools.count()
        self.futures: dict[int, asyncio.Future[None]] = {}
        loop.add_reader(self.bell.fileno(), self._wake)

    def _wake(self) -> None:
        for number in self.bell.ended():
            if (future := self.futures.get(number)) and not future.done():
                future.set_result(None)


_WAITERS = WeakKeyDictionary[asyncio.AbstractEventLoop, _Waiters]()


async def awaiting(call: "_native.Call[T]") -> T:
    loop = asyncio.get_running_loop()
    waiters = _WAITERS.get(loop) or _WAITERS.setdefault(loop, _Waiters(loop))
    number = next(waiters.numbers)
    waiters.futures[number] = ended = loop.create_future()
    try:
        call.ring(waiters.bell, number)
        await ended
    except BaseException:
        call.cancel()
        raise
    finally:
        del waiters.futures[number]
    return call.wait()


async def converting(rows: int, convert: Callable[[], T]) -> T:
    """Converts so many rows, in another thread if that would hold up the event loop."""
    if rows <= _MOST_ROWS_IN_THE_LOOP:
        return convert()
    return await asyncio.to_thread(convert)
