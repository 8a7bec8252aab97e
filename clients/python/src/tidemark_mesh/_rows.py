"""Makes dataclasses of the tuples and the JSON that the extension returns."""

import functools
import json
from collections.abc import Sequence

from .codec import Hex, load
from .errors import Refused, Unavailable
from .projects import LastAgreed, ListedProject
from .shapes import (
    AckedParcel,
    AckedReceipt,
    Batch,
    Claim,
    Entry,
    Fate,
    Listing,
    ProjectResult,
    Receipt,
    Score,
    SignedHeader,
    Submission,
    load_receipt,
)

Answer = Receipt | Refused | Unavailable

ClaimRow = tuple[int, int, int, bytes]
SubmissionRow = tuple[ClaimRow, bytes]
ResultRow = tuple[int, bytes | None, int, int]
BatchRows = tuple[str, list[ResultRow]]
EntryRows = list[tuple[ClaimRow, int]]
# The parcels, and then for each submission an acked receipt, a listed one, or why it has none.
AnswerRows = tuple[
    list[str],
    list[tuple[SubmissionRow | None, int, list[bytes], int] | str | Refused | Unavailable],
]
# Each vote's key, project, hash and epoch, and then their answers.
VotedRows = tuple[list[tuple[bytes, str, bytes, int]], AnswerRows]
# Each vote's key and claim, and then their fates.
OutcomeRows = tuple[list[tuple[bytes, ClaimRow]], str]


def claim(row: ClaimRow) -> Claim:
    return Claim(row[0], row[1], row[2], Hex(row[3]))


def submission(row: SubmissionRow) -> Submission:
    return Submission(claim(row[0]), Hex(row[1]))


def result(row: ResultRow) -> ProjectResult:
    return ProjectResult(row[0], row[1] and Hex(row[1]), row[2], row[3])


def last_agreed(text: str) -> LastAgreed:
    return load(LastAgreed, json.loads(text))


def projects(text: str) -> list[ListedProject]:
    return load(list[ListedProject], json.loads(text))


def batch(rows: BatchRows) -> Batch:
    return Batch(load(SignedHeader, json.loads(rows[0])), [result(row) for row in rows[1]])


def entries(rows: EntryRows) -> list[Entry]:
    listings = list(Listing)
    return [Entry(claim(row), listings[listing]) for row, listing in rows]


def fate(text: str) -> Fate:
    return Fate(json.loads(text))


def fates(text: str) -> list[Fate]:
    return list(map(Fate, json.loads(text)))


def scores(text: str) -> list[Score | None]:
    return [it and Score(**it) for it in json.loads(text)]


# Calls that run at the same time mostly get receipts from the same few parcels.
@functools.lru_cache(64)
def _parcel(text: str) -> AckedParcel:
    return load(AckedParcel, json.loads(text))


def answers(rows: AnswerRows, sent: Sequence[Submission] = ()) -> list[Answer]:
    """A row has no submission if that is the one which the caller `sent`."""
    parcels = list(map(_parcel, rows[0]))
    made: list[Answer] = []
    for at, row in enumerate(rows[1]):
        if isinstance(row, tuple):
            other, index, path, parcel = row
            signed = submission(other) if other else sent[at]
            made.append(AckedReceipt(signed, index, path, parcels[parcel]))
        else:
            made.append(load_receipt(json.loads(row)) if isinstance(row, str) else row)
    return made


def receipt(rows: AnswerRows, *sent: Submission) -> Receipt:
    [answer] = answers(rows, sent)
    if isinstance(answer, Exception):
        raise answer
    return answer
