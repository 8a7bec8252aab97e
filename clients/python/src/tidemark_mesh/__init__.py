"""A client for Tidemark that trusts only the genesis, and verifies what servers say.

`Client` blocks, and `AsyncClient` is for asyncio. Either one submits hashes, failing over between
validators, and reads results. README.md has examples.
"""

from ._native import SecretKey
from .aio import AsyncClient, AsyncSubmitter
from .client import Client, Submitter
from .codec import dump, load
from .errors import Invalid, Refused, Replaced, SecondHash, Unavailable
from .fleet import AsyncFleet, AsyncVoting, Fleet, Outcome, Voted, Voting
from .genesis import Genesis
from .hashes import parse_hash, to_cid
from .projects import LastAgreed, ListedProject, ProvedResult
from .shapes import (
    AckedReceipt,
    Batch,
    Claim,
    Entry,
    Fate,
    ListedReceipt,
    Listing,
    ProjectResult,
    Receipt,
    Score,
    Submission,
    load_receipt,
)

__all__ = [
    "AckedReceipt",
    "AsyncClient",
    "AsyncFleet",
    "AsyncSubmitter",
    "AsyncVoting",
    "Batch",
    "Claim",
    "Client",
    "Entry",
    "Fate",
    "Fleet",
    "Genesis",
    "Invalid",
    "LastAgreed",
    "ListedProject",
    "ListedReceipt",
    "Listing",
    "Outcome",
    "ProjectResult",
    "ProvedResult",
    "Receipt",
    "Refused",
    "Replaced",
    "Score",
    "SecondHash",
    "SecretKey",
    "Submission",
    "Submitter",
    "Unavailable",
    "Voted",
    "Voting",
    "dump",
    "load",
    "load_receipt",
    "parse_hash",
    "to_cid",
]
