"""Content hashes as text."""

import base64
from typing import Literal

from . import _native
from .codec import Hex
from .errors import Invalid

_SHA_256 = bytes([0x12, 32])
_CID_KINDS = {"raw": 0x55, "file": 0x70}


def parse_hash(text: str) -> bytes:
    """The 32 bytes of a content hash, given as hex or as an IPFS CID that holds a SHA-256."""
    return Hex(_native.parse_hash(text))


def to_cid(content_hash: bytes, kind: Literal["raw", "file"]) -> str:
    """A hash as a CID. It does not say if it was `raw` (bafkrei) or a `file` (Qm, bafybei)."""
    if (length := memoryview(content_hash).nbytes) != 32:
        raise Invalid(f"a hash has 32 bytes, not {length}")
    if kind not in _CID_KINDS:
        raise Invalid(f'the kind of a CID is "raw" or "file", not {kind!r}')
    cid = bytes([0x01, _CID_KINDS[kind]]) + _SHA_256 + content_hash
    return "b" + base64.b32encode(cid).decode().rstrip("=").lower()
