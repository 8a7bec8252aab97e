"""The data types that `docs/formats.md` specifies."""

from dataclasses import dataclass, field
from enum import StrEnum, auto
from typing import Any, Generic, TypeVar

from .codec import U8, U32, U64, Bytes32, Bytes64, ValidatorSet, load
from .errors import Invalid

T = TypeVar("T")


@dataclass(frozen=True)
class Limits:
    window: U32
    late_window: U32
    parcel_submissions: U32
    lane_parcels: U32
    lane_submissions: U32
    submitter_quota: U32
    lead_parcels: U32
    lead_submissions: U32
    bar_epochs: U32
    compute_ms: U32 = 0


@dataclass(frozen=True)
class Member:
    name: str
    key: Bytes32


class Access(StrEnum):
    OPEN = auto()
    RESTRICTED = auto()
    RETIRED = auto()


@dataclass(frozen=True)
class Project:
    """What the registry says of one project."""

    project: U32
    name: str | None
    access: Access


@dataclass(frozen=True)
class SeveralKeys:
    """A registrar for which any `threshold` of these keys sign."""

    threshold: U32
    keys: list[Bytes32]


@dataclass(frozen=True)
class Charter:
    start_ms: U64
    epoch_ms: U32
    limits: Limits
    validators: list[Member]
    coin: bytes
    projects: U32
    submitters: list[Bytes32]
    described: list[Project]
    assignments: list[list[U32]]
    registrar: Bytes32 | SeveralKeys | None


@dataclass(frozen=True, order=True)
class Claim:
    """A submitter's report of one hash for one project and epoch. It identifies a submission."""

    project: U32
    epoch: U64
    submitter: U32
    hash: Bytes32


@dataclass(frozen=True)
class Submission:
    claim: Claim
    signature: Bytes64


@dataclass(frozen=True)
class Quorum:
    signers: ValidatorSet
    signatures: list[Bytes64]


@dataclass(frozen=True)
class ParcelHeader:
    epoch: U64
    lane: U8
    height: U32
    previous: Bytes32
    count: U32
    root: Bytes32
    shown: Bytes32 | None
    closes: bool


@dataclass(frozen=True)
class Acks(Quorum):
    """The `checkers` say that a parcel is valid, and the other signers only that they stored it."""

    checkers: ValidatorSet


@dataclass(frozen=True)
class AckedParcel:
    header: ParcelHeader
    acks: Acks


class Listing(StrEnum):
    COUNTED = auto()
    LATE = auto()
    CONFLICT = auto()


@dataclass(frozen=True)
class Entry:
    claim: Claim
    listing: Listing


@dataclass(frozen=True)
class Score:
    """How many of a submitter's votes had each fate. `missed` counts the epochs with none listed.

    If an earlier key in the list is the same submitter's, `counted_with` is its index. That one has
    all the counts and this has none, so that a sum has each vote once.
    """

    backed: int
    outvoted: int
    no_consensus: int
    conflict: int
    late: int
    missed: int
    counted_with: int | None = None
    # Those of `no_consensus` whose project had a majority, which a troubled epoch withheld.
    withheld: int = 0


@dataclass(frozen=True)
class ProjectResult:
    """The outcome of one project's vote in one epoch. It may have no hash."""

    project: U32
    hash: Bytes32 | None
    backers: U32
    submitters: U32

    @property
    def withheld(self) -> bool:
        """Whether one hash had a majority, but too many votes may be missing to publish it."""
        return self.hash is None and 2 * self.backers > self.submitters


@dataclass(frozen=True)
class Commitment:
    count: U32
    root: Bytes32


@dataclass(frozen=True)
class Page(Generic[T]):
    index: U32
    items: list[T]
    path: list[Bytes32]


@dataclass(frozen=True)
class Totals:
    late: U32
    conflict: U32
    no_consensus: U32


@dataclass(frozen=True)
class Edition:
    """The number and hash of the last amendment of one kind."""

    number: U64
    hash: Bytes32


@dataclass(frozen=True)
class Editions:
    committee: Edition
    registry: Edition


@dataclass(frozen=True)
class Terms:
    epoch: U64
    barred: ValidatorSet
    editions: Editions


@dataclass(frozen=True)
class Bar:
    lane: U8
    until: U64


@dataclass(frozen=True)
class Schedule:
    agreements: U64
    floor: U64
    open: list[Terms]
    order: list[U8]
    handicaps_ms: list[U32]
    bars: list[Bar]


@dataclass(frozen=True)
class Contact:
    """Where to find a validator that has joined, or moved, since the genesis."""

    name: str
    peer: str
    api: str


@dataclass(frozen=True)
class Council:
    """The settings that only a quorum of the validators can change."""

    validators: list[Member]
    contacts: list[Contact]
    coin: bytes
    limits: Limits
    registrar: Bytes32 | SeveralKeys | None
    version: U32


@dataclass(frozen=True)
class BatchHeader:
    epoch: U64
    previous: Bytes32
    results: Commitment
    entries: Commitment
    totals: Totals
    digests: ValidatorSet
    schedule: Schedule
    handover: Council | None

    @property
    def troubled(self) -> bool:
        """Whether the epoch may have lost votes, so that a result with no hash proves nothing."""
        return len(self.schedule.handicaps_ms) == len(self.schedule.order) + 4

    @property
    def given_up(self) -> bool:
        """Whether a rescue gave up the epoch, so that its results are unknown."""
        return self.troubled and self.schedule.handicaps_ms[-4] == 3


@dataclass(frozen=True)
class SignedHeader:
    header: BatchHeader
    signatures: Quorum


@dataclass(frozen=True)
class Rescue:
    """The operators' restart of a mesh, from the anchor log's `last` header. It begins an era."""

    era: U64
    previous: Bytes32
    last: BatchHeader | None
    # Whether any later batch may list the votes of the epochs that it reopens. Only old rescues lack this.
    redeemable: bool = False


@dataclass(frozen=True)
class Approval:
    key: Bytes32
    signature: Bytes64


@dataclass(frozen=True)
class SignedRescue:
    rescue: Rescue
    signatures: list[Approval]


Handover = SignedHeader | SignedRescue


def load_handovers(json: Any) -> list[Handover]:
    """Reads a reply of `/v1/handovers` from parsed JSON, without verifying it."""
    if not isinstance(json, list) or not all(isinstance(item, dict) for item in json):
        raise Invalid("not a list of handovers")
    return [load(SignedRescue, it) if "rescue" in it else load(SignedHeader, it) for it in json]


@dataclass(frozen=True)
class Era:
    """A run of epochs that share one committee. It lasts until the next era begins."""

    number: U64
    first_epoch: U64
    # What its validators' signatures cover: a hash of the genesis, an amendment or a rescue.
    hash: Bytes32
    validators: list[Member]
    contacts: list[Contact]


@dataclass(frozen=True)
class Batch:
    """A final batch, with a result for each project that had a submitter on time."""

    batch: SignedHeader
    results: list[ProjectResult]

    @property
    def epoch(self) -> int:
        return self.batch.header.epoch

    @property
    def troubled(self) -> bool:
        return self.batch.header.troubled


@dataclass(frozen=True)
class AckedReceipt:
    """The submission is in a parcel that a quorum has acked."""

    kind: str = field(default="acked", init=False)
    submission: Submission
    index: U32
    # These may be plain bytes, which would print badly. Making each a `Hex` is costly.
    path: list[Bytes32] = field(repr=False)
    parcel: AckedParcel

    @property
    def claim(self) -> Claim:
        return self.submission.claim

    @property
    def deadline(self) -> int:
        """The last batch in which the submission may appear."""
        return self.parcel.header.epoch


@dataclass(frozen=True)
class ListedReceipt:
    """The submission is already in a final batch."""

    kind: str = field(default="listed", init=False)
    claim: Claim
    proof: list[Page[Entry]]
    batch: SignedHeader

    @property
    def deadline(self) -> int:
        """The batch that lists the submission."""
        return self.batch.header.epoch


Receipt = AckedReceipt | ListedReceipt


def load_receipt(json: Any) -> Receipt:
    """Reads a receipt of either kind from parsed JSON, without verifying it."""
    if isinstance(json, dict) and json.get("kind") == "listed":
        return load(ListedReceipt, json)
    return load(AckedReceipt, json)


class Fate(StrEnum):
    """What became of a submission."""

    BACKED = auto()
    OUTVOTED = auto()
    # Its project has no hash. The project's result says whether one was withheld.
    NO_CONSENSUS = auto()
    LATE = auto()
    CONFLICT = auto()
    PENDING = auto()
    ABSENT = auto()
    REDEEMABLE = auto()


@dataclass(frozen=True)
class FateProof:
    batch: SignedHeader
    entries: list[Page[Entry]]
    results: list[Page[ProjectResult]]


@dataclass(frozen=True)
class Row:
    project: int
    epoch: int
    hash: Bytes32
    fate: Fate


@dataclass(frozen=True)
class Leaf:
    """All that a batch lists of the submitters from `first` to `last`."""

    first: int
    last: int
    rows: list[Row]


@dataclass(frozen=True)
class PlacedLeaf:
    index: int
    leaf: Leaf


@dataclass(frozen=True)
class Statement:
    epoch: int
    batch: Bytes32
    voters: int
    leaves: Commitment


@dataclass(frozen=True)
class SignedStatement:
    statement: Statement
    signature: bytes


@dataclass(frozen=True)
class OutcomeProof:
    """A reply of `/v1/statement`."""

    statement: SignedStatement
    leaves: list[PlacedLeaf]
    siblings: list[Bytes32]
