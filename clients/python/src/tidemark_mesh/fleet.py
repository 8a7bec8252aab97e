"""Votes with many keys, and loses no vote to a crash. A client's `fleet` opens one."""

import os
import sys
from collections.abc import Iterable, Mapping
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Self
from weakref import WeakKeyDictionary, WeakSet

from . import _native, _rows
from ._native import SecretKey
from ._shared import BaseClient, BlockTime
from ._waiting import awaiting, blocking, converting
from .codec import Hex
from .errors import Invalid
from .shapes import Claim, Fate, Receipt

# A folder of `.key` files, or keys by any names.
Keys = str | Path | Mapping[str, SecretKey]
# A key's name, a project's name or number, and a hash (32 bytes, hex or a CID).
Vote = tuple[str, int | str, bytes | str]


@dataclass(frozen=True)
class Voted:
    """How a vote ended: with a verified receipt, which is saved, or else with an error."""

    key: str
    project: int | str
    hash: bytes
    epoch: int
    receipt: Receipt | None
    error: Exception | None


@dataclass(frozen=True)
class Outcome:
    """The proved fate of a vote, and the name of its key."""

    key: str
    claim: Claim
    fate: Fate


class _BaseFleet:
    def __init__(
        self, client: BaseClient, keys: Keys, store: str | Path | None, keep_votes: int | None
    ) -> None:
        if not isinstance(keys, Mapping):
            keys, usual = _native.read_keys(keys)
            store = store or usual
        if store is None:
            raise TypeError("keys that are not in a folder need a store")
        self._client, self._store, self._secrets = client, store, [*keys.values()]
        self._keep_votes, self._has_voted = keep_votes, False
        self._votings: WeakSet[Voting | AsyncVoting] = WeakSet()
        self.keys: Mapping[str, bytes] = {name: key.public for name, key in keys.items()}
        """Its public keys, by name."""
        self._names = {key: name for name, key in self.keys.items()}

    def _open(self) -> "_native.Call[tuple[_native.Fleet, _native.Voting]]":
        _OPENING[self] = os.path.abspath(self._store)
        return _native.Fleet.open(
            self._client._informed(), self._store, self._secrets, self._keep_votes
        )

    def _opened(self, parts: "tuple[_native.Fleet, _native.Voting]") -> Self:
        self._fleet, self._resumed = parts
        _OPEN.add(self)
        _OPENING.pop(self, None)
        return self

    def _tidying(self) -> "_native.Call[None] | None":
        """A run that closes its fleet after each vote would otherwise never delete old ones."""
        # The client may be closed already.
        with suppress(RuntimeError):
            if self._has_voted and sys.exception() is None:
                return self._fleet.finish_tidying(self._usable())
        return None

    def _close(self) -> None:
        _OPEN.discard(self)
        # A run that has voted and ends as planned never wanted the reports that it left unread.
        has_failed = sys.exception() is not None or hasattr(sys, "last_value")
        if self._has_voted and not has_failed:
            self._resumed.abandon()
            with suppress(KeyError):
                while True:
                    self._votings.pop()._voting.abandon()
        self._fleet.close()

    def _usable(self) -> _native.Client:
        if self not in _OPEN:
            raise RuntimeError("the fleet is closed, or was opened by another process")
        return self._client._informed()

    def _vote(
        self, votes: Iterable[Vote], epoch: int | None, block_time: BlockTime | None
    ) -> "_native.Call[_native.Voting]":
        epoch = self._client._epoch(epoch, block_time)
        rows = [(self._key(name), project, content_hash) for name, project, content_hash in votes]
        self._has_voted = True
        return self._fleet.vote(self._usable(), epoch, rows)

    def _key(self, name: str) -> bytes:
        if name not in self.keys:
            raise Invalid(f"the fleet has no key called {name!r}, so it took none of these votes")
        return self.keys[name]

    def _voted(self, rows: _rows.VotedRows) -> list[Voted]:
        # Closing a fleet ends a wait, with only some of the votes.
        self._usable()
        voted = []
        for (key, name, digest, epoch), it in zip(rows[0], _rows.answers(rows[1]), strict=True):
            project = int(name) if name.isascii() and name.isdigit() else name
            end = (None, it) if isinstance(it, Exception) else (it, None)
            voted.append(Voted(self._name(key), project, Hex(digest), epoch, *end))
        return voted

    def _outcomes(self, rows: _rows.OutcomeRows) -> list[Outcome]:
        pairs = zip(rows[0], _rows.fates(rows[1]), strict=True)
        return [Outcome(self._name(key), _rows.claim(row), fate) for (key, row), fate in pairs]

    def _name(self, key: bytes) -> str:
        """The store may hold votes of a key that the fleet no longer has."""
        return self._names.get(key) or key.hex()


def _receipts(rows: _rows.AnswerRows) -> list[Receipt]:
    return [it for it in _rows.answers(rows) if not isinstance(it, Exception)]


_OPEN = WeakSet[_BaseFleet]()
# The stores that another thread may have locked, although we have yet to learn their descriptors.
_OPENING = WeakKeyDictionary[_BaseFleet, str]()


def _leave_stores_to_the_parent() -> None:
    """Otherwise a child that outlives a crash would keep the store locked against the next run."""
    while _OPEN:
        os.close(_OPEN.pop()._fleet.fileno())
    while _OPENING:
        _, store = _OPENING.popitem()
        for descriptor in map(int, os.listdir("/dev/fd")):
            # The store may not exist yet, and the listing's own descriptor is closed already.
            with suppress(OSError):
                if os.path.samestat(os.fstat(descriptor), os.stat(store)):
                    os.close(descriptor)


os.register_at_fork(after_in_child=_leave_stores_to_the_parent)


class Fleet(_BaseFleet):
    """Many keys and their store, to use in `with`. Threads may share it, but processes may not."""

    def close(self) -> None:
        """Gives the store up to 4 s to be tidied, stops sending, and lets go of it.

        The next fleet that opens it resumes.
        """
        try:
            if tidying := self._tidying():
                with suppress(RuntimeError):
                    blocking(tidying)
        finally:
            self._close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    @property
    def resumed(self) -> "Voting":
        """The votes whose end an earlier run did not report. They are taken up again."""
        return Voting(self, self._resumed)

    def vote(
        self,
        votes: Iterable[Vote],
        epoch: int | None = None,
        *,
        block_time: BlockTime | None = None,
    ) -> "Voting":
        """Returns once the votes are on the disk. Each is then sent while a batch may list it."""
        voting = Voting(self, blocking(self._vote(votes, epoch, block_time)))
        self._votings.add(voting)
        return voting

    def receipts(self, epoch: int) -> list[Receipt]:
        """The receipts that are saved for an epoch."""
        return _receipts(blocking(self._fleet.receipts(self._usable(), epoch)))

    def outcomes(self, epoch: int) -> list[Outcome]:
        """Waits for the proved fate of each vote that the store has for an epoch."""
        return self._outcomes(blocking(self._fleet.outcomes(self._usable(), epoch)))

    def forget_before(self, epoch: int) -> None:
        """Deletes older votes and receipts, except those that a batch may still list."""
        blocking(self._fleet.forget_before(self._usable(), epoch))


class AsyncFleet(_BaseFleet):
    """The same as `Fleet` for asyncio, to use in `async with`."""

    async def close(self) -> None:
        """Gives the store up to 4 s to be tidied, stops sending, and lets go of it.

        The next fleet that opens it resumes.
        """
        try:
            if tidying := self._tidying():
                with suppress(RuntimeError):
                    await awaiting(tidying)
        finally:
            self._close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    @property
    def resumed(self) -> "AsyncVoting":
        """The votes whose end an earlier run did not report. They are taken up again."""
        return AsyncVoting(self, self._resumed)

    async def vote(
        self,
        votes: Iterable[Vote],
        epoch: int | None = None,
        *,
        block_time: BlockTime | None = None,
    ) -> "AsyncVoting":
        """Returns once the votes are on the disk. Each is then sent while a batch may list it."""
        voting = AsyncVoting(self, await awaiting(self._vote(votes, epoch, block_time)))
        self._votings.add(voting)
        return voting

    async def receipts(self, epoch: int) -> list[Receipt]:
        """The receipts that are saved for an epoch."""
        rows = await awaiting(self._fleet.receipts(self._usable(), epoch))
        return await converting(len(rows[1]), lambda: _receipts(rows))

    async def outcomes(self, epoch: int) -> list[Outcome]:
        """Waits for the proved fate of each vote that the store has for an epoch."""
        rows = await awaiting(self._fleet.outcomes(self._usable(), epoch))
        return await converting(len(rows[0]), lambda: self._outcomes(rows))

    async def forget_before(self, epoch: int) -> None:
        """Deletes older votes and receipts, except those that a batch may still list."""
        await awaiting(self._fleet.forget_before(self._usable(), epoch))


@dataclass(frozen=True)
class Voting:
    """Votes that are on their way. They go on whether or not anyone waits."""

    _fleet: _BaseFleet
    _voting: _native.Voting

    def wait(self) -> list[Voted]:
        """Waits for them all, and gives them in the order in which they ended."""
        voted = self._fleet._voted(blocking(self._voting.all(self._fleet._usable())))
        self._voting.acknowledge()
        return voted


@dataclass(frozen=True)
class AsyncVoting:
    """The same as `Voting` for asyncio."""

    _fleet: _BaseFleet
    _voting: _native.Voting

    async def wait(self) -> list[Voted]:
        """Waits for them all, and gives them in the order in which they ended."""
        rows = await awaiting(self._voting.all(self._fleet._usable()))
        voted = await converting(len(rows[0]), lambda: self._fleet._voted(rows))
        self._voting.acknowledge()
        return voted
