"""What a client tells a reader about projects."""

from dataclasses import dataclass, field

from .codec import U32
from .shapes import Page, Project, ProjectResult, SignedHeader


@dataclass(frozen=True)
class ListedProject(Project):
    """A project's record, with how many submitters may vote on it."""

    voters: U32


@dataclass(frozen=True)
class ProvedResult:
    """One project's result, with what proves it. `tidemark verify` reads its JSON."""

    result: ProjectResult
    batch: SignedHeader = field(repr=False)
    proof: list[Page[ProjectResult]] = field(repr=False)

    @property
    def epoch(self) -> int:
        return self.batch.header.epoch


@dataclass(frozen=True)
class LastAgreed:
    """A project's last agreed hash, if any. Unless it is confirmed, there may be a later one."""

    agreed: ProvedResult | None
    confirmed: bool
    # The last result after that whose hash had enough backers, but was withheld.
    withheld: ProvedResult | None = None
