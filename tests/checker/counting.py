"""How votes become results, in a calm epoch and in a troubled one."""

from collections import Counter, defaultdict
from collections.abc import Iterable
from typing import NamedTuple

from encoding import Json
from proofs import Claim

STRAINED, STOPPED, GIVEN_UP = 1, 2, 3

#: For each project and submitter, the hashes that it signed.
Votes = dict[int, dict[int, set[str]]]


class Trouble(NamedTuple):
    """The numbers that follow the validators' handicaps in a troubled header."""

    cause: int
    keys: int
    voters: int
    whole: int

    def publishes(self, backers: int, submitters: int) -> bool:
        """Whether the hash of a strict majority stands."""
        if 2 * backers > self.keys:
            return self.cause != GIVEN_UP
        lead = 2 * backers - submitters
        is_far_ahead = (lead - 1) ** 2 * self.keys > 9 * submitters * (self.keys - self.whole)
        return self.cause == STRAINED and is_far_ahead


def extra_numbers(header: Json) -> list[int]:
    return list(header["schedule"]["handicaps_ms"][len(header["schedule"]["order"]) :])


def trouble_of(header: Json) -> Trouble | None:
    numbers = extra_numbers(header)
    return Trouble(*numbers) if len(numbers) == len(Trouble._fields) else None


def is_withheld(result: Json) -> bool:
    return result["hash"] is None and 2 * result["backers"] > result["submitters"]


def votes_of(claims: Iterable[Claim]) -> Votes:
    votes: Votes = defaultdict(lambda: defaultdict(set))
    for claim in claims:
        votes[claim.project][claim.submitter].add(claim.hash)
    return votes


def tally(project: int, votes: dict[int, set[str]], trouble: Trouble | None = None) -> Json:
    backers = Counter(min(hashes) for hashes in votes.values() if len(hashes) == 1)
    leader, count = max(backers.items(), key=lambda pair: pair[1], default=(None, 0))
    stands = 2 * count > len(votes) and (not trouble or trouble.publishes(count, len(votes)))
    winner = leader if stands else None
    return {"project": project, "hash": winner, "backers": count, "submitters": len(votes)}
