"""Signs submissions, and verifies receipts, batches and proofs. Nothing here uses the network."""

import json
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from typing import Any, TypeVar

from .codec import U32, U64, Invalid, encode, load
from .hashes import check_path, merkle_root, tagged
from .keys import SecretKey, is_valid
from .shapes import (
    AckedReceipt,
    Batch,
    BatchHeader,
    Charter,
    Claim,
    Commitment,
    Contact,
    Entry,
    Fate,
    FateProof,
    JamProof,
    Listing,
    Member,
    Outcomes,
    Page,
    ProjectResult,
    Quorum,
    Receipt,
    SignedHeader,
    Submission,
)

T = TypeVar("T")
_PAGE = 16
_JAM_BELIEVED_FOR_S = 3


@dataclass(frozen=True)
class Era:
    """A run of epochs that share one committee. It lasts until the next era begins."""

    number: int
    first_epoch: int
    # What its validators' signatures cover: the hash of its amendment, or of the genesis.
    hash: bytes
    validators: list[Member]
    contacts: list[Contact]

    @property
    def faults(self) -> int:
        """How many of its validators may be faulty."""
        return (len(self.validators) - 1) // 3


class Genesis:
    """A network's genesis, and the later committees that are known.

    Each `verify_` method raises `Invalid` if a signature or a proof in its argument fails.
    """

    def __init__(self, charter: Charter) -> None:
        self.charter = charter
        self.hash = tagged("genesis", charter)
        self.eras = [Era(0, 0, self.hash, charter.validators, [])]
        """The eras that are known. `follow` adds to them."""

    @classmethod
    def read(cls, path: str | Path) -> "Genesis":
        return cls(load(Charter, json.loads(Path(path).read_bytes())))

    @property
    def faults(self) -> int:
        """How many validators of the present committee may be faulty. This is f."""
        return self.era_at(self.current_epoch()).faults

    def era_at(self, epoch: int) -> Era:
        """The era of an epoch, as far as is known."""
        return next(era for era in reversed(self.eras) if era.first_epoch <= epoch)

    def follow(self, signed: SignedHeader) -> None:
        """Learns the next era, if this header announces it. `/v1/handovers` lists such headers."""
        header, newest = signed.header, self.eras[-1]
        if header.handover and header.epoch >= newest.first_epoch:
            self.verify_header(signed)
            *_, last_old, first_new = header.schedule.open
            edition, council = first_new.editions.committee, header.handover
            if edition.number != newest.number + 1:
                raise Invalid("the handover does not follow the last that is known")
            first = last_old.epoch + 1
            self.eras.append(
                Era(edition.number, first, edition.hash, council.validators, council.contacts)
            )

    def current_epoch(self) -> int:
        """The epoch in progress by this machine's clock."""
        return max(0, int(time.time() * 1000) - self.charter.start_ms) // self.charter.epoch_ms

    def cutoff(self, epoch: int) -> float:
        """When an epoch ends, as `time.time()` counts."""
        return (self.charter.start_ms + (epoch + 1) * self.charter.epoch_ms) / 1000

    def message(self, domain: str, payload: bytes, era: Era | None = None) -> bytes:
        """The bytes that Ed25519 signs. A validator signs for one era, and a submitter for all."""
        tag = f"tidemark/v1/{domain}".encode()
        return bytes([len(tag)]) + tag + (era.hash if era else self.hash) + payload

    def sign(self, claim: Claim, key: SecretKey) -> Submission:
        return Submission(claim, key.sign(self.message("submission", encode(claim))))

    def verify_receipt(self, receipt: Receipt) -> None:
        if isinstance(receipt, AckedReceipt):
            header = receipt.parcel.header
            _check_inclusion(receipt)
            acks = receipt.parcel.acks
            checkers, era = set(acks.checkers), self.era_at(header.epoch)
            if len(checkers) <= era.faults or not checkers <= set(acks.signers):
                raise Invalid("too few validators say that the parcel is valid")
            domains = ["ack" if signer in checkers else "stored" for signer in acks.signers]
            self._verify_quorum(era, acks, domains, tagged("parcel-header", header))
        else:
            self.verify_header(receipt.batch)
            if _entry(receipt.batch.header, receipt.claim, receipt.proof) is None:
                raise Invalid("the batch does not list the submission")

    def verify_receipts(self, receipts: Iterable[Receipt]) -> None:
        """Verifies several receipts. Those from one parcel share their acks, checked only once."""
        verified = []
        for receipt in receipts:
            if isinstance(receipt, AckedReceipt) and receipt.parcel in verified:
                _check_inclusion(receipt)
            else:
                self.verify_receipt(receipt)
                if isinstance(receipt, AckedReceipt):
                    verified.append(receipt.parcel)

    def verify_header(self, signed: SignedHeader) -> None:
        domains = ["batch"] * len(signed.signatures.signers)
        era = self.era_at(signed.header.epoch)
        self._verify_quorum(era, signed.signatures, domains, tagged("batch-header", signed.header))

    def verify_jam(self, proof: JamProof) -> None:
        """Checks that a quorum of validators have just said that they are overloaded."""
        if int(time.time()) > proof.second + _JAM_BELIEVED_FOR_S:
            raise Invalid("that jam may be over")
        domains = ["jam"] * len(proof.signatures.signers)
        era = self.era_at(self.current_epoch())
        self._verify_quorum(era, proof.signatures, domains, tagged("jam", proof.second, U64))

    def verify_batch(self, batch: Batch) -> None:
        self.verify_header(batch.batch)
        results = batch.results
        pages = [_encode_page(results[at : at + _PAGE]) for at in range(0, len(results), _PAGE)]
        if Commitment(len(results), merkle_root(pages)) != batch.batch.header.results:
            raise Invalid("the results do not match the signed header")

    def verify_fate(self, claim: Claim, proofs: list[FateProof]) -> Fate:
        """The fate that proofs from consecutive batches establish, from the claim's epoch on."""
        return self._fate(claim, proofs, self.verify_header)

    def verify_outcomes(self, claims: list[Claim], outcomes: Outcomes) -> list[Fate]:
        """Like `verify_fate`, for several claims of one epoch. Each header is verified once."""
        batches = outcomes.batches
        if (
            len(outcomes.proofs) != len(claims)
            or len(batches) > self.charter.limits.late_window + 1
            or any(len(proofs) > len(batches) for proofs in outcomes.proofs)
        ):
            raise Invalid("the proofs do not match the claims and the batches")
        for batch in batches:
            self.verify_header(batch)
        fates = []
        for claim, proofs in zip(claims, outcomes.proofs, strict=True):
            pairs = zip(batches, proofs, strict=False)
            whole = [FateProof(batch, proof.entries, proof.results) for batch, proof in pairs]
            fates.append(self._fate(claim, whole, lambda _verified: None))
        return fates

    def _fate(
        self, claim: Claim, proofs: list[FateProof], verify_header: Callable[[SignedHeader], None]
    ) -> Fate:
        for epoch, proof in enumerate(proofs, start=claim.epoch):
            header = proof.batch.header
            if header.epoch != epoch:
                raise Invalid("the proofs skip a batch")
            verify_header(proof.batch)
            entry = _entry(header, claim, proof.entries)
            if entry is None:
                if epoch == claim.epoch + self.charter.limits.late_window:
                    return Fate.ABSENT
            elif entry.listing != Listing.COUNTED:
                return Fate.LATE if entry.listing == Listing.LATE else Fate.CONFLICT
            elif winner := proven_result(header, claim.project, proof.results).hash:
                return Fate.BACKED if winner == claim.hash else Fate.OUTVOTED
            else:
                return Fate.NO_CONSENSUS
        return Fate.PENDING

    def _verify_quorum(self, era: Era, quorum: Quorum, domains: list[str], signed: bytes) -> None:
        """Checks that a quorum signed a hash, each signer in its own domain."""
        members = era.validators
        if not len(quorum.signatures) == len(set(quorum.signers)) >= len(members) - era.faults:
            raise Invalid("it is not signed by a quorum of validators")
        for signer, signature, domain in zip(
            quorum.signers, quorum.signatures, domains, strict=True
        ):
            message = self.message(domain, signed, era)
            if signer >= len(members) or not is_valid(members[signer].key, message, signature):
                raise Invalid("a signature does not verify against this genesis")


def proven_result(
    header: BatchHeader, project: int, proof: list[Page[ProjectResult]]
) -> ProjectResult:
    """The result that a proof shows under a header that the caller has verified."""
    found = _find(header.results, proof, lambda result: result.project, project)
    return found or ProjectResult(project, None, 0, 0)


def _check_inclusion(receipt: AckedReceipt) -> None:
    header, leaf = receipt.parcel.header, encode(receipt.submission)
    check_path(leaf, receipt.index, header.count, receipt.path, header.root)


def _entry(header: BatchHeader, claim: Claim, proof: list[Page[Entry]]) -> Entry | None:
    return _find(header.entries, proof, lambda entry: entry.claim, claim)


def _find(
    commitment: Commitment, proof: list[Page[T]], key: Callable[[T], Any], sought: Any
) -> T | None:
    pages = -(-commitment.count // _PAGE)
    for page in proof:
        check_path(_encode_page(page.items), page.index, pages, page.path, commitment.root)
    items = [item for page in proof for item in page.items]
    for item in items:
        if key(item) == sought:
            return item
    # To prove absence, the pages must be consecutive, and on each side of the missing item they
    # must reach either another item or the end of the list.
    if pages == 0 or (
        proof
        and all(a.index + 1 == b.index for a, b in pairwise(proof))
        and (proof[0].index == 0 or key(items[0]) < sought)
        and (proof[-1].index + 1 == pages or key(items[-1]) > sought)
    ):
        return None
    raise Invalid("the proof does not cover what was asked")


def _encode_page(items: list[T]) -> bytes:
    return encode(len(items), U32) + b"".join(map(encode, items))
