"""Verifies receipts, batches and proofs. Nothing here uses the network."""

import json
from collections.abc import Iterable, Sequence
from functools import cached_property
from pathlib import Path
from typing import Any, Self

from . import _native, _rows
from ._native import SecretKey
from .codec import dump, load
from .shapes import (
    Batch,
    Charter,
    Claim,
    Era,
    Fate,
    FateProof,
    Handover,
    OutcomeProof,
    Page,
    ProjectResult,
    Receipt,
    SignedHeader,
    Submission,
    load_handovers,
)


class Genesis:
    """A network's genesis, and the later committees that are known.

    Each `verify_` method raises `Invalid` if a signature or a proof in its argument fails.
    """

    def __init__(self, charter: Charter) -> None:
        self._native = _native.Genesis(_text(charter))

    @classmethod
    def _around(cls, native: _native.Genesis) -> Self:
        genesis = cls.__new__(cls)
        genesis._native = native
        return genesis

    @classmethod
    def read(cls, path: str | Path, handovers: str | Path | None = None) -> Self:
        """Reads a genesis or its summary, and perhaps a saved reply of the anchor log's `/v1/handovers`."""
        genesis = cls._around(_native.Genesis.read(path))
        if handovers:
            genesis.believe(load_handovers(json.loads(Path(handovers).read_bytes())), from_log=True)
        return genesis

    def __getstate__(self) -> tuple[str, str]:
        return self._native.charter(), self._native.handovers()

    def __setstate__(self, state: tuple[str, str]) -> None:
        charter, handovers = state
        self._native = _native.Genesis(charter)
        self._native.believe(handovers, True, _text(None))

    @cached_property
    def charter(self) -> Charter:
        """What the genesis file holds. Raises `ValueError` if only its summary was read."""
        parsed = json.loads(self._native.charter())
        if "genesis" in parsed:
            raise ValueError("this is only the summary of a genesis, which has no registry")
        return load(Charter, parsed)

    @property
    def hash(self) -> bytes:
        """The hash that names the network."""
        return self._native.hash()

    @property
    def eras(self) -> list[Era]:
        """The eras that are known. `believe` adds to them, and so does a client."""
        return load(list[Era], json.loads(self._native.eras()))

    @property
    def faults(self) -> int:
        """How many validators of the present committee may be faulty. This is f."""
        return self._native.faults()

    def follow(self, signed: SignedHeader) -> None:
        """Learns the next era, if this header announces it."""
        self.believe([signed], from_log=False)

    def believe(
        self, handovers: Sequence[Handover], from_log: bool, latest: SignedHeader | None = None
    ) -> None:
        """Follows a list of handovers, and raises `Invalid` at the first that may not be believed.

        The anchor log decides whether a rescue happens. From anyone else a rescue must drop no known
        era, and must be followed by something that was signed in its era: the next handover, or
        else the teller's `latest` header.
        """
        self._native.believe(_text(list(handovers)), from_log, _text(latest))

    def current_epoch(self) -> int:
        """The epoch in progress by this machine's clock."""
        return self._native.current_epoch()

    def cutoff(self, epoch: int) -> float:
        """When an epoch ends, as `time.time()` counts."""
        return self._native.cutoff_ms(epoch) / 1000

    def blocks_of(self, epoch: int) -> tuple[float, float]:
        """An epoch's results are for the blocks from the first of these times until the second."""
        start_ms, end_ms = self._native.blocks_of(epoch)
        return start_ms / 1000, end_ms / 1000

    def sign(self, claim: Claim, key: SecretKey) -> Submission:
        """Signs any claim. Unlike a submitter, this has no memory of what it signed before."""
        return _rows.submission(self._native.sign(claim, key))

    def verify_receipt(self, receipt: Receipt) -> None:
        self._native.verify_receipt(_text(receipt))

    def verify_receipts(self, receipts: Iterable[Receipt]) -> None:
        for receipt in receipts:
            self.verify_receipt(receipt)

    def verify_header(self, signed: SignedHeader) -> None:
        self._native.verify_batch(_text(signed), _text(None))

    def verify_batch(self, batch: Batch) -> None:
        self._native.verify_batch(_text(batch.batch), _text(batch.results))

    def verify_result(
        self, signed: SignedHeader, project: int, proof: list[Page[ProjectResult]]
    ) -> ProjectResult:
        """The result that a proof shows under a header."""
        return _rows.result(self._native.verify_result(_text(signed), project, _text(proof)))

    def verify_fate(self, claim: Claim, proofs: list[FateProof]) -> Fate:
        """The fate that proofs from consecutive batches establish, from the claim's epoch on."""
        return _rows.fate(self._native.verify_fate(claim, _text(proofs)))

    def verify_outcomes(self, claims: Sequence[Claim], proof: OutcomeProof) -> list[Fate | None]:
        """Each claim's fate in the batch of a statement, or `None` if that batch does not list it."""
        fates = json.loads(self._native.verify_outcomes([*claims], _text(proof)))
        return [Fate(it) if it else None for it in fates]


def _text(value: Any) -> str:
    return json.dumps(dump(value))
