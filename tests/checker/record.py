"""All that the clients sent and got back, and all that was done to the mesh. Nothing is judged here."""

import gzip
import json
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

from encoding import Json

# Servers are named by the validators' indexes, and by these.
ANCHOR = -1
BRIEF_OBSERVER = -2  # it follows the whole run, and keeps only the last few epochs
FULL_OBSERVER = -3  # it starts late, and keeps everything
NAMES = {ANCHOR: "anchor", BRIEF_OBSERVER: "brief-observer", FULL_OBSERVER: "full-observer"}


class Exchange(NamedTuple):
    """A request and its answer, or one line of a stream. Times are Unix seconds."""

    route: str
    server: int
    subject: Json  # what was asked about, or sent
    asked: float
    answered: float
    status: int  # 0 if the connection failed or the client gave up
    body: Json

    def __str__(self) -> str:
        return f"{name(self.server)} ({self.route}, status {self.status} at {self.answered:.3f})"


class Phase(NamedTuple):
    """A change to the mesh, and how things stood from when it was `done` until the next began."""

    what: str
    begun: float
    done: float
    silent: list[int]  # killed or frozen
    cuts: list[list[int]]  # [a, b]: nothing passes from a to b
    forgetful: list[int]  # given a bad disk, and not yet whole
    liars: list[int]
    started: list[int]  # by this change
    lost_disks: list[int]  # in this change
    slow: list[int]  # all that these send to their peers arrives late
    delay: float  # by this much
    rotten: list[int]  # an old batch was damaged under them, and they have not yet served them all
    overloaded: bool
    peak_mb: int  # the most memory that any running validator has held
    processor_s: float  # the processor time that the running validators have had so far


@dataclass
class Record:
    charter: Json
    submitters: list[int]  # those whose keys only the checker holds
    exchanges: list[Exchange] = field(default_factory=list)
    observed: list[Exchange] = field(default_factory=list)  # those with the observers
    phases: list[Phase] = field(default_factory=list)
    exits: list[str] = field(default_factory=list)  # processes that ended unasked
    audit: Json = None  # with `--growth`, the status and the report of `tidemark audit` on the load

    def save(self, path: Path) -> None:
        path.write_bytes(gzip.compress(json.dumps(vars(self)).encode(), 1))

    @staticmethod
    def load(path: Path) -> "Record":
        record = Record(**json.loads(gzip.decompress(path.read_bytes())))
        record.exchanges = [Exchange(*fields) for fields in record.exchanges]
        record.observed = [Exchange(*fields) for fields in record.observed]
        record.phases = [Phase(*fields) for fields in record.phases]
        return record


def name(server: int) -> str:
    return NAMES.get(server, f"validator-{server}")
