"""A client for Tidemark that trusts only the genesis, and verifies what servers say.

`Client` blocks, and `AsyncClient` is for asyncio. Either one submits hashes, failing over between
validators, and reads results. README.md has examples.
"""

from .aio import AsyncClient, AsyncSubmitter
from .client import Client, Submitter
from .codec import Invalid, dump, load
from .hashes import parse_hash, to_cid
from .keys import SecretKey
from .shapes import (
    AckedReceipt,
    Batch,
    Claim,
    Fate,
    ListedReceipt,
    ProjectResult,
    Receipt,
    Submission,
    load_receipt,
)
from .transport import Refused, Unavailable
from .verify import Genesis, Replaced

__all__ = [
    "AckedReceipt",
    "AsyncClient",
    "AsyncSubmitter",
    "Batch",
    "Claim",
    "Client",
    "Fate",
    "Genesis",
    "Invalid",
    "ListedReceipt",
    "ProjectResult",
    "Receipt",
    "Refused",
    "Replaced",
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
