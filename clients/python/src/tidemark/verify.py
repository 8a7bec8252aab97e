"""Signs submissions, and verifies receipts, batches and proofs. Nothing here uses the network."""

import copy
import json
import time
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, replace
from itertools import pairwise
from pathlib import Path
from typing import Annotated, Any, TypeVar

from .codec import U32, U64, Invalid, encode, load
from .hashes import check_path, merkle_root, tagged
from .keys import SecretKey, is_valid
from .shapes import (
    AckedParcel,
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
    Handover,
    JamProof,
    Listing,
    Member,
    Outcomes,
    Page,
    ProjectResult,
    Quorum,
    Receipt,
    SignedHeader,
    SignedRescue,
    Submission,
    load_handovers,
)

T = TypeVar("T")
_PAGE = 16
_JAM_BELIEVED_FOR_S = 3
# The number of a rescue's era is the next multiple of this.
_RESCUE_STRIDE = 1_000_000


class Replaced(Invalid):
    """A rescue has replaced the history from `epoch` on, to which this receipt or batch belongs."""

    def __init__(self, epoch: int) -> None:
        super().__init__(f"a rescue has replaced what was signed from epoch {epoch} on")
        self.epoch = epoch


@dataclass(frozen=True)
class Era:
    """A run of epochs that share one committee. It lasts until the next era begins."""

    number: int
    first_epoch: int
    # What its validators' signatures cover: a hash of the genesis, an amendment or a rescue.
    hash: bytes
    validators: list[Member]
    contacts: list[Contact]
    # If a rescue began it, the epochs that the rescue found open.
    reopened: tuple[int, ...] = ()

    @property
    def follows_rescue(self) -> bool:
        """Whether it is the first era after a rescue."""
        return self.number > 0 and self.number % _RESCUE_STRIDE == 0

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
        """The eras that are known. `follow` and `believe` change them."""

    @classmethod
    def read(cls, path: str | Path, handovers: str | Path | None = None) -> "Genesis":
        """Reads a genesis file, and perhaps a saved reply of the anchor log's `/v1/handovers`."""
        genesis = cls(load(Charter, json.loads(Path(path).read_bytes())))
        if handovers:
            genesis.believe(load_handovers(json.loads(Path(handovers).read_bytes())), from_log=True)
        return genesis

    @property
    def faults(self) -> int:
        """How many validators of the present committee may be faulty. This is f."""
        return self.era_at(self.current_epoch()).faults

    def era_at(self, epoch: int) -> Era:
        """The era of an epoch, as far as is known."""
        return _era_at(self.eras, epoch)

    def follow(self, signed: SignedHeader) -> None:
        """Learns the next era, if this header announces it."""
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

    def believe(
        self, handovers: Sequence[Handover], from_log: bool, latest: SignedHeader | None = None
    ) -> None:
        """Follows a list of handovers, and raises `Invalid` at the first that may not be believed.

        The anchor log decides whether a rescue happens. From anyone else a rescue must drop no known
        era, and must be followed by something that was signed in its era: the next handover, or
        else the teller's `latest` header.
        """
        for handover, proof in pairwise([*handovers, latest]):
            if isinstance(handover, SignedHeader):
                self.follow(handover)
            elif handover and handover.rescue.era > self.eras[-1].number:
                rescued = self._rescued_by(handover)
                if not from_log and not (self.eras[-1] in rescued.eras and rescued._is_in(proof)):
                    raise Invalid("this rescue can be believed only from the anchor log")
                self.eras = rescued.eras

    def _rescued_by(self, signed: SignedRescue) -> "Genesis":
        """Verifies a rescue, and gives a copy that has the eras as they are after it."""
        rescue, rescue_hash = signed.rescue, tagged("rescue-hash", signed.rescue)
        named = [era.number for era in self.eras if era.hash == rescue.previous]
        if not named or rescue.era != (named[0] // _RESCUE_STRIDE + 1) * _RESCUE_STRIDE:
            raise Invalid("the rescue does not follow an era that is known")
        kept = [era for era in self.eras if era.number <= named[0]]
        first, reopened = 0, tuple(range(self.charter.limits.window))
        if last := rescue.last:
            first, reopened = last.epoch + 1, tuple(terms.epoch for terms in last.schedule.open)
        at_work = kept[kept.index(_era_at(kept, first)) :]

        signers = {approval.key for approval in signed.signatures}
        committees = [{member.key for member in era.validators} for era in at_work]
        if len(signers) < len(signed.signatures) or signers.difference(*committees):
            raise Invalid("the rescue is signed twice by one key, or by a stranger")
        for era, keys in zip(at_work, committees, strict=True):
            if len(keys - signers) > era.faults:
                raise Invalid("the rescue is not signed by a quorum of each committee")
        message = self.message("rescue", rescue_hash)
        if not all(is_valid(it.key, message, it.signature) for it in signed.signatures):
            raise Invalid("a signature on the rescue does not verify")

        rescued = copy.copy(self)
        rescued.eras = kept + [
            replace(
                era,
                number=rescue.era + place,
                first_epoch=max(era.first_epoch, first),
                hash=tagged("rescued-era", rescue_hash + encode(place, U64), Annotated[bytes, 40]),
                reopened=reopened,
            )
            for place, era in enumerate(at_work)
        ]
        return rescued

    def _is_in(self, signed: Handover | None) -> bool:
        """Whether a header or a rescue was signed after the last known rescue."""
        newest = next(era for era in reversed(self.eras) if era.follows_rescue)
        if isinstance(signed, SignedRescue):
            return signed.rescue.era > newest.number and bool(self._rescued_by(signed))
        if signed:
            self.verify_header(signed)
        return signed is not None and signed.header.epoch >= newest.first_epoch

    def replaced_from(self, header: BatchHeader) -> int | None:
        """If a rescue has replaced this header, the first epoch that it replaced."""
        named = header.schedule.open[-1].editions.committee.number
        rescues = (era for era in self.eras if era.follows_rescue and era.number > named)
        rescue = next(rescues, None)
        return rescue.first_epoch if rescue and rescue.first_epoch <= header.epoch else None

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
            # A rescue reopens epochs, but their acks are those of the era that first opened them.
            openers = [era for era in self.eras if header.epoch not in era.reopened]
            self._verify_in(
                _era_at(openers, header.epoch),
                header.epoch,
                lambda era: self._verify_acks(era, receipt.parcel),
            )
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
        # Readers count on an open epoch, and a retired committee's keys could sign anything.
        if not signed.header.schedule.open:
            raise Invalid("the header leaves no epoch open")
        domains = ["batch"] * len(signed.signatures.signers)
        epoch, signed_hash = signed.header.epoch, tagged("batch-header", signed.header)
        self._verify_in(
            self.era_at(epoch),
            epoch,
            lambda era: self._verify_quorum(era, signed.signatures, domains, signed_hash),
        )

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

    def _verify_in(self, era: Era, epoch: int, verify: Callable[[Era], None]) -> None:
        """Verifies signatures of an epoch in its era. If they fail, this says what may be why."""
        try:
            verify(era)
        except Invalid as failure:
            for place, rescue in enumerate(self.eras):
                if rescue.follows_rescue and rescue.first_epoch <= epoch:
                    try:
                        verify(_era_at(self.eras[:place], epoch))
                    except Invalid:
                        continue
                    raise Replaced(rescue.first_epoch) from None
            raise Invalid(
                f"{failure}. If the network has gone past era {self.eras[-1].number}, give"
                " Genesis.read a saved reply of the anchor log's /v1/handovers"
            ) from None

    def _verify_acks(self, era: Era, parcel: AckedParcel) -> None:
        acks, checkers = parcel.acks, set(parcel.acks.checkers)
        if len(checkers) <= era.faults or not checkers <= set(acks.signers):
            raise Invalid("too few validators say that the parcel is valid")
        domains = ["ack" if signer in checkers else "stored" for signer in acks.signers]
        self._verify_quorum(era, acks, domains, tagged("parcel-header", parcel.header))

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


def _era_at(eras: list[Era], epoch: int) -> Era:
    return next(era for era in reversed(eras) if era.first_epoch <= epoch)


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
