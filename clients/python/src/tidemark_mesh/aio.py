"""The client for asyncio. Each method starts a call on the Rust client, and awaits its end."""

import asyncio
from collections.abc import AsyncGenerator, Iterable, Mapping, Sequence
from pathlib import Path
from typing import Self, TypeVar

from . import _native, _rows
from ._native import SecretKey
from ._rows import Answer
from ._shared import READ_S, SEND_S, WAIT_S, BaseClient, BlockTime, P, Progress, Signer
from ._waiting import awaiting, converting
from .fleet import AsyncFleet, Keys
from .projects import LastAgreed, ListedProject
from .shapes import Batch, Claim, Entry, Fate, ProjectResult, Receipt, Score, Submission

T = TypeVar("T")


class AsyncClient(BaseClient):
    """An asyncio client of one network, to use in `async with`. Every answer is verified."""

    @classmethod
    async def connect(cls, url: str, network: bytes | str) -> Self:
        """Starts from one validator's URL and the hash of the network's genesis."""
        return cls._around(await awaiting(_native.Client.connect(url, network)))

    async def close(self) -> None:
        """Closes its connections. That also happens when it is no longer referred to."""
        self._native.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    def submitter(self, key: SecretKey | str | Path) -> "AsyncSubmitter":
        """The registered submitter with this key, or with the key in this file."""
        return AsyncSubmitter(self, key)

    async def fleet(
        self, keys: Keys, store: str | Path | None = None, *, keep_votes: int | None = None
    ) -> AsyncFleet:
        """Opens a fleet, and resumes its votes. A folder's store is `votes.redb` in it, by default."""
        fleet = await asyncio.to_thread(AsyncFleet, self, keys, store, keep_votes)
        return fleet._opened(await self._run(fleet._open()))

    async def project(self, project: int | str, timeout: float = READ_S) -> int:
        """The number of the project with this name. A number is returned unchecked."""
        return await self._run(self._informed().project(project, timeout))

    async def submitter_number(self, key: bytes, timeout: float = READ_S) -> int:
        """The number of the submitter that has this public key, or once had it."""
        return await self._run(self._informed().submitter_number(key, timeout))

    async def send(self, submission: Submission, timeout: float = SEND_S) -> Receipt:
        """Gets a verified receipt, failing over between validators as needed.

        Raises `Refused` if f + 1 validators, and so an honest one, refuse it for good with one code.
        Raises `Unavailable` if it gets no receipt for any other reason.
        """
        return _rows.receipt(
            await self._run(self._informed().send([submission], timeout)), submission
        )

    async def send_many(
        self, submissions: Sequence[Submission], timeout: float = SEND_S
    ) -> list[Answer]:
        """For each submission in order, its receipt or the exception that `send` would raise."""
        sent = [*submissions]
        return await _answers(await self._run(self._informed().send(sent, timeout)), sent)

    async def fate(self, claim: Claim, timeout: float = READ_S) -> Fate:
        """What has become of a submission so far. Every fate but `PENDING` is proved."""
        return _rows.fate(await self._run(self._informed().fate(claim, timeout)))

    async def wait(self, claim: Claim, timeout: float = WAIT_S) -> Fate:
        """Waits until a submission's fate is settled."""
        [fate] = await self.outcomes([claim], timeout)
        return fate

    async def outcomes(self, claims: Sequence[Claim], timeout: float = WAIT_S) -> list[Fate]:
        """Waits until the fate of each submission is settled, asking about many at a time."""
        return _rows.fates(await self._run(self._informed().outcomes([*claims], timeout)))

    async def result(
        self, epoch: int, project: int | str, timeout: float = READ_S
    ) -> ProjectResult:
        """One project's result in one epoch, once that is final."""
        return _rows.result(await self._run(self._informed().result(epoch, project, timeout)))

    async def last_agreed(
        self, project: int | str, backers: int = 1, since: int = 0, timeout: float = READ_S
    ) -> LastAgreed:
        """A project's last hash with at least this many backers, in epoch `since` or later."""
        call = self._informed().last_agreed(project, backers, since, timeout)
        return _rows.last_agreed(await self._run(call))

    async def projects(self, timeout: float = READ_S) -> list[ListedProject]:
        """Every project, with how many submitters may vote on it."""
        return _rows.projects(await self._run(self._informed().projects(timeout)))

    async def batch(self, epoch: int, timeout: float = READ_S) -> Batch:
        """An epoch's batch with its results, once that is final."""
        return await _batch(await self._run(self._informed().batch(epoch, timeout)))

    async def latest(self, timeout: float = READ_S) -> Batch | None:
        """The latest batch with its results, or None if the network has none yet."""
        rows = await self._run(self._informed().latest(timeout))
        return await _batch(rows) if rows else None

    async def entries(self, epoch: int, timeout: float = READ_S) -> list[Entry]:
        """Every submission that an epoch's batch lists, once that is final."""
        rows = await self._run(self._informed().entries(epoch, timeout))
        return await converting(len(rows), lambda: _rows.entries(rows))

    async def scores(
        self, keys: Iterable[bytes], first: int, last: int, progress: Progress | None = None
    ) -> list[Score | None]:
        """Each public key's verified score from epoch `first` to `last`, or None if unregistered.

        It reads their batches, and waits for the few after them that may list late votes.
        """
        call, scoring = _native.Scoring.start(self._informed(), [*keys], first, last)
        try:
            while progress and (step := await awaiting(scoring.next(self._native))):
                progress(*step)
            return _rows.scores(await self._run(call))
        finally:
            call.cancel()

    async def follow(self, epoch: int) -> AsyncGenerator[Batch, None]:
        """Every batch from `epoch` on, for ever: from the anchor log, or else a validator.

        Raises `Replaced` if a rescue replaces batches that it gave. Follow again from its `epoch`.
        """
        follower = self._informed().follow(epoch)
        while True:
            yield await _batch(await self._run(self._informed().next_batch(follower)))

    async def _run(self, call: "_native.Call[T]") -> T:
        try:
            return await awaiting(call)
        finally:
            self._informed()


class AsyncSubmitter(Signer[AsyncClient]):
    """One registered key, and the client that it submits through."""

    async def look_up(self) -> None:
        """Looks up the number of a key that was registered after the genesis.

        Call it before `sign` for such a key. `submit` and `submit_many` do that themselves.
        """
        await self._client._run(self._client._informed().look_up(self._key))

    async def submit(
        self,
        project: int | str,
        content_hash: bytes | str,
        epoch: int | None = None,
        *,
        block_time: BlockTime | None = None,
        allow_second_hash: bool = False,
    ) -> Receipt:
        """Signs a hash as `sign` does, and sends it. The receipt promises that a batch lists it."""
        call = self._submit({project: content_hash}, epoch, block_time, allow_second_hash)
        return _rows.receipt(await self._client._run(call))

    async def submit_many(
        self,
        hashes: Mapping[P, bytes | str],
        epoch: int | None = None,
        *,
        block_time: BlockTime | None = None,
        allow_second_hash: bool = False,
    ) -> dict[P, Answer]:
        """Signs and sends a hash for each project, and gives each one's receipt or exception."""
        projects, call = [*hashes], self._submit(hashes, epoch, block_time, allow_second_hash)
        return dict(zip(projects, await _answers(await self._client._run(call)), strict=True))


async def _answers(rows: _rows.AnswerRows, sent: Sequence[Submission] = ()) -> list[Answer]:
    return await converting(len(rows[1]), lambda: _rows.answers(rows, sent))


async def _batch(rows: _rows.BatchRows) -> Batch:
    return await converting(len(rows[1]), lambda: _rows.batch(rows))
