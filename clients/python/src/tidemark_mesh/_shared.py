"""What the blocking client and the asyncio client have in common: all that never waits."""

import os
from collections.abc import Callable, Mapping, Sequence
from datetime import datetime
from pathlib import Path
from typing import Generic, Self, TypeVar

from . import _native, _rows
from ._native import SecretKey
from .errors import Invalid
from .genesis import Genesis
from .shapes import Submission

# A project, by its number or by its name.
P = TypeVar("P", bound=int | str)
# Seconds since 1970, as a block's timestamp counts them, or a time with a zone.
BlockTime = float | datetime
# It is told how many batches have been read, and of how many.
Progress = Callable[[int, int], object]

# How many seconds to keep trying for a receipt, for a read, and for a fate to be settled.
SEND_S, READ_S, WAIT_S = 15, 30, 120

os.register_at_fork(
    before=_native.before_fork,
    after_in_parent=_native.after_fork_in_parent,
    after_in_child=_native.after_fork_in_child,
)


class BaseClient:
    def __init__(self, genesis: Genesis, validators: Sequence[str], anchor: str) -> None:
        """`validators` has a URL for each in the genesis, in its order. The first is preferred."""
        self._native = _native.Client(genesis._native, validators, anchor)
        self._genesis = genesis

    @classmethod
    def _around(cls, native: _native.Client) -> Self:
        client = cls.__new__(cls)
        client._native, client._genesis = native, Genesis._around(native.genesis())
        return client

    @classmethod
    def open(cls, path: str | Path) -> Self:
        """Reads a `mesh.json`, and spreads the load over the nearest validators."""
        return cls._around(_native.Client.open(path))

    @property
    def genesis(self) -> Genesis:
        """Its network's genesis, which learns of each new committee as the client does."""
        return self._genesis

    @property
    def validators(self) -> list[str]:
        """The URLs of the present committee's validators, as far as this client knows."""
        return self._informed().validators()

    @property
    def anchor(self) -> str:
        """The anchor log's URL."""
        return self._native.anchor()

    def epoch_at(self, block_time: BlockTime) -> int:
        """The epoch of a block, from its time in seconds since 1970 or as a `datetime`."""
        if isinstance(block_time, datetime):
            if block_time.utcoffset() is None:
                raise Invalid("the block's time has no time zone: give it one, such as UTC")
            block_time = block_time.timestamp()
        return self._native.epoch_at(block_time)

    def _epoch(self, epoch: int | None, block_time: BlockTime | None) -> int:
        if block_time is not None and epoch is not None:
            raise TypeError("give an epoch or a block's time, but not both")
        if block_time is not None:
            return self.epoch_at(block_time)
        if epoch is None:
            # The clock tells when the work ended, and not which block it was for.
            raise TypeError(
                "say which epoch the hash is for: give block_time= with the time of its block, or"
                " epoch=. If there is no block, take the time before you compute the hash"
            )
        return epoch

    def _informed(self) -> _native.Client:
        """The Rust client, once it and `genesis` know the same eras."""
        self._native.share_eras(self._genesis._native)
        return self._native


C = TypeVar("C", bound=BaseClient)


class Signer(Generic[C]):
    """Signs claims with one submitter's key."""

    def __init__(self, client: C, key: SecretKey | str | Path) -> None:
        self._client = client
        self._key = key if isinstance(key, SecretKey) else SecretKey.read(key)

    @property
    def index(self) -> int:
        """Its number in the registry."""
        return self._client._native.index(self._key)

    def sign(
        self,
        project: int,
        content_hash: bytes | str,
        epoch: int | None = None,
        *,
        block_time: BlockTime | None = None,
        allow_second_hash: bool = False,
    ) -> Submission:
        """Signs a hash (32 bytes, hex or a CID) for the epoch of `block_time`, or for `epoch`.

        One of the two is required. It raises `SecondHash` if this user has signed another hash
        for this submitter, project and epoch, since then neither would count.
        """
        terms = self._client._epoch(epoch, block_time), allow_second_hash
        return _rows.submission(self._client._native.sign(self._key, project, content_hash, terms))

    def sign_many(
        self,
        hashes: Mapping[int, bytes | str],
        epoch: int | None = None,
        *,
        block_time: BlockTime | None = None,
        allow_second_hash: bool = False,
    ) -> list[Submission]:
        """Signs a hash for each of several projects, all for one epoch."""
        epoch = self._client._epoch(epoch, block_time)
        return [self.sign(*it, epoch, allow_second_hash=allow_second_hash) for it in hashes.items()]

    def _submit(
        self,
        hashes: Mapping[P, bytes | str],
        epoch: int | None,
        block_time: BlockTime | None,
        allow_second_hash: bool,
    ) -> "_native.Call[_rows.AnswerRows]":
        terms = self._client._epoch(epoch, block_time), allow_second_hash
        return self._client._informed().submit(self._key, [*hashes], [*hashes.values()], terms)
