"""A client for Tidemark that trusts only the genesis, and verifies what servers say.

`Client` blocks, and `AsyncClient` is for asyncio. Either one submits hashes, failing over between
validators, and reads results. README.md has examples.
"""

from ._native import SecretKey
from .aio import AsyncClient, AsyncSubmitter
from .client import Client, Submitter
from .codec import dump, load
from .errors import Invalid, Refused, Replaced, SecondHash, Unavailable
from .genesis import Genesis
from .hashes import parse_hash, to_cid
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
    Submission,
    load_receipt,
)

__all__ = [
    "AckedReceipt",
    "AsyncClient",
    "AsyncSubmitter",
    "Batch",
    "Claim",
    "Client",
    "Entry",
    "Fate",
    "Genesis",
    "Invalid",
    "ListedReceipt",
    "Listing",
    "ProjectResult",
    "Receipt",
    "Refused",
    "Replaced",
    "SecondHash",
    "SecretKey",
    "Submission",
    "Submitter",
    "Unavailable",
    "dump",
    "load",
    "load_receipt",
    "parse_hash",
    "to_cid",
]
