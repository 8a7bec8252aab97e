"""The blocking client. Each method starts a call on the Rust client, and waits without the GIL."""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Self, TypeVar

from . import _native, _rows
from ._native import SecretKey
from ._rows import Answer
from ._shared import READ_S, SEND_S, WAIT_S, BaseClient, BlockTime, P, Progress, Signer
from ._waiting import blocking
from .fleet import Fleet, Keys
from .projects import LastAgreed, ListedProject
from .shapes import Batch, Claim, Entry, Fate, ProjectResult, Receipt, Score, Submission

T = TypeVar("T")


class Client(BaseClient):
    """A blocking client of one network, which threads may share. Every answer is verified."""

    @classmethod
    def connect(cls, url: str, network: bytes | str) -> Self:
        """Starts from one validator's URL and the hash of the network's genesis."""
        return cls._around(blocking(_native.Client.connect(url, network)))

    def close(self) -> None:
        """Closes its connections. That also happens when it is no longer referred to."""
        self._native.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def submitter(self, key: SecretKey | str | Path) -> "Submitter":
        """The registered submitter with this key, or with the key in this file."""
        return Submitter(self, key)

    def fleet(
        self, keys: Keys, store: str | Path | None = None, *, keep_votes: int | None = None
    ) -> Fleet:
        """Opens a fleet, and resumes its votes. A folder's store is `votes.redb` in it, by default."""
        fleet = Fleet(self, keys, store, keep_votes)
        return fleet._opened(self._run(fleet._open()))

    def project(self, project: int | str, timeout: float = READ_S) -> int:
        """The number of the project with this name. A number is returned unchecked."""
        return self._run(self._informed().project(project, timeout))

    def submitter_number(self, key: bytes, timeout: float = READ_S) -> int:
        """The number of the submitter that has this public key, or once had it."""
        return self._run(self._informed().submitter_number(key, timeout))

    def send(self, submission: Submission, timeout: float = SEND_S) -> Receipt:
        """Gets a verified receipt, failing over between validators as needed.

        Raises `Refused` if f + 1 validators, and so an honest one, refuse it for good with one code.
        Raises `Unavailable` if it gets no receipt for any other reason.
        """
        return _rows.receipt(self._run(self._informed().send([submission], timeout)), submission)

    def send_many(self, submissions: Sequence[Submission], timeout: float = SEND_S) -> list[Answer]:
        """For each submission in order, its receipt or the exception that `send` would raise."""
        sent = [*submissions]
        return _rows.answers(self._run(self._informed().send(sent, timeout)), sent)

    def fate(self, claim: Claim, timeout: float = READ_S) -> Fate:
        """What has become of a submission so far. Every fate but `PENDING` is proved."""
        return _rows.fate(self._run(self._informed().fate(claim, timeout)))

    def wait(self, claim: Claim, timeout: float = WAIT_S) -> Fate:
        """Waits until a submission's fate is settled."""
        [fate] = self.outcomes([claim], timeout)
        return fate

    def outcomes(self, claims: Sequence[Claim], timeout: float = WAIT_S) -> list[Fate]:
        """Waits until the fate of each submission is settled, asking about many at a time."""
        return _rows.fates(self._run(self._informed().outcomes([*claims], timeout)))

    def result(self, epoch: int, project: int | str, timeout: float = READ_S) -> ProjectResult:
        """One project's result in one epoch, once that is final."""
        return _rows.result(self._run(self._informed().result(epoch, project, timeout)))

    def last_agreed(
        self, project: int | str, backers: int = 1, since: int = 0, timeout: float = READ_S
    ) -> LastAgreed:
        """A project's last hash with at least this many backers, in epoch `since` or later."""
        call = self._informed().last_agreed(project, backers, since, timeout)
        return _rows.last_agreed(self._run(call))

    def projects(self, timeout: float = READ_S) -> list[ListedProject]:
        """Every project, with how many submitters may vote on it."""
        return _rows.projects(self._run(self._informed().projects(timeout)))

    def batch(self, epoch: int, timeout: float = READ_S) -> Batch:
        """An epoch's batch with its results, once that is final."""
        return _rows.batch(self._run(self._informed().batch(epoch, timeout)))

    def latest(self, timeout: float = READ_S) -> Batch | None:
        """The latest batch with its results, or None if the network has none yet."""
        rows = self._run(self._informed().latest(timeout))
        return _rows.batch(rows) if rows else None

    def entries(self, epoch: int, timeout: float = READ_S) -> list[Entry]:
        """Every submission that an epoch's batch lists, once that is final."""
        return _rows.entries(self._run(self._informed().entries(epoch, timeout)))

    def scores(
        self, keys: Iterable[bytes], first: int, last: int, progress: Progress | None = None
    ) -> list[Score | None]:
        """Each public key's verified score from epoch `first` to `last`, or None if unregistered.

        It reads their batches, and waits for the few after them that may list late votes.
        """
        call, scoring = _native.Scoring.start(self._informed(), [*keys], first, last)
        try:
            while progress and (step := blocking(scoring.next(self._native))):
                progress(*step)
            return _rows.scores(self._run(call))
        finally:
            call.cancel()

    def follow(self, epoch: int) -> Iterator[Batch]:
        """Every batch from `epoch` on, for ever: from the anchor log, or else a validator.

        Raises `Replaced` if a rescue replaces batches that it gave. Follow again from its `epoch`.
        """
        follower = self._informed().follow(epoch)
        while True:
            yield _rows.batch(self._run(self._informed().next_batch(follower)))

    def _run(self, call: "_native.Call[T]") -> T:
        try:
            return blocking(call)
        finally:
            self._informed()


class Submitter(Signer[Client]):
    """One registered key, and the client that it submits through."""

    def __init__(self, client: Client, key: SecretKey | str | Path) -> None:
        super().__init__(client, key)
        client._run(client._informed().look_up(self._key))

    def submit(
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
        return _rows.receipt(self._client._run(call))

    def submit_many(
        self,
        hashes: Mapping[P, bytes | str],
        epoch: int | None = None,
        *,
        block_time: BlockTime | None = None,
        allow_second_hash: bool = False,
    ) -> dict[P, Answer]:
        """Signs and sends a hash for each project, and gives each one's receipt or exception."""
        projects, call = [*hashes], self._submit(hashes, epoch, block_time, allow_second_hash)
        return dict(zip(projects, _rows.answers(self._client._run(call)), strict=True))
