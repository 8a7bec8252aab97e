"""What the tests' servers say: the test vectors as the API gives them, and headers signed anew."""

import asyncio
import ctypes
import enum
import functools
import json
import time
import typing
from collections.abc import Awaitable, Callable, Sized
from dataclasses import replace
from hashlib import sha256
from pathlib import Path
from typing import Any

import pytest
from nacl.signing import SigningKey

from tidemark_mesh import AckedReceipt, Entry, Genesis, ListedReceipt, Receipt, dump, load
from tidemark_mesh.codec import U32, U64, Bytes32, Hex, _fields, _split
from tidemark_mesh.shapes import (
    BatchHeader,
    Charter,
    Contact,
    Era,
    Member,
    Page,
    Quorum,
    SignedHeader,
)

VECTORS = json.loads((Path(__file__).parents[3] / "docs/vectors.json").read_bytes())
CHARTER = load(Charter, VECTORS["genesis"][0]["value"])
# The keys of the vectors' validators are the first four.
KEYS = {
    bytes(key.verify_key): key
    for key in (SigningKey(bytes([seed]) * 32) for seed in range(0xA0, 0xA7))
}
OTHERS = [Member(f"other-{place}", key) for place, key in enumerate(list(KEYS)[4:])]
SEVEN = sorted([*CHARTER.validators, *OTHERS], key=lambda member: member.key)
# Nobody can listen on this port.
GONE = "http://127.0.0.1:0"
REFUSALS = """malformed too_large bad_signature unknown_submitter unknown_project too_early too_late
    over_quota busy no_quorum recovering revoked retired not_assigned handed_over""".split()


def set_clock(monkeypatch: pytest.MonkeyPatch, epoch: int) -> None:
    """Stops the wall clock a second before an epoch's cutoff. See clock.c."""
    stopped_at = ctypes.c_long.in_dll(ctypes.CDLL(None), "stopped_at")
    monkeypatch.setattr(stopped_at, "value", int(Genesis(CHARTER).cutoff(epoch)) - 1)


async def without_timers(seconds: float, call: Callable[[], Awaitable[Any]]) -> Any:
    """Gives a call so long to compute, in which no timer runs. The timers then catch up."""
    stopped_at = ctypes.c_long.in_dll(ctypes.CDLL(None), "timers_stopped_at")
    stopped_at.value = time.monotonic_ns()
    try:
        running = asyncio.ensure_future(call())
        await asyncio.to_thread(time.sleep, seconds)
    finally:
        stopped_at.value = 0
    return await running


def batch_reply(batch: Any) -> Any:
    """A batch of the vectors, with the fields that a server adds."""
    header = load(BatchHeader, batch["batch"]["header"])
    return {"epoch": header.epoch, "hash": tagged("batch-header", header).hex()} | batch


def answers(*given: Receipt | str, retry_after_ms: int | None = None) -> bytes:
    """The binary reply to submissions, from a receipt or the code of a refusal for each."""
    parcels = [it.parcel for it in given if isinstance(it, AckedReceipt)][:1]

    def outcome(it: Receipt | str) -> bytes:
        if isinstance(it, AckedReceipt):
            return b"\0\0\0" + encode(it.index, U32) + encode(it.path, list[Bytes32]) + b"\0\0"
        if isinstance(it, ListedReceipt):
            return b"\1" + encode(it.proof, list[Page[Entry]]) + encode(it.batch)
        return bytes([2, REFUSALS.index(it)]) + encode(retry_after_ms, U64 | None)

    return b"".join([_length(parcels), *map(encode, parcels), _length(given), *map(outcome, given)])


def message(domain: str, scope: bytes, payload: bytes) -> bytes:
    """The bytes that Ed25519 signs."""
    tag = f"tidemark/v1/{domain}".encode()
    return bytes([len(tag)]) + tag + scope + payload


def signed_by(era: Era, header: BatchHeader) -> SignedHeader:
    said = message("batch", era.hash, tagged("batch-header", header))
    signatures = [KEYS[member.key].sign(said).signature for member in era.validators]
    return SignedHeader(header, Quorum([*range(len(signatures))], signatures))


def settlement(era: Era, signed: Any) -> Any:
    """Proof that a signed header of this era is settled, in the form of a successor."""
    header = load(BatchHeader, signed["header"])
    return {"followed": dump(signed_by(era, replace(header, epoch=header.epoch + 1)))}


def handover(
    validators: list[Member], urls: dict[str, str], founders: Charter = CHARTER
) -> SignedHeader:
    """The batch of epoch 0, in which the founders hand over to these validators from epoch 3."""
    header = load(BatchHeader, VECTORS["eras"][0]["handovers"][0]["header"])
    assert header.handover
    contacts = [Contact(name, "", url) for name, url in urls.items()]
    council = replace(header.handover, validators=validators, contacts=contacts)
    return signed_by(Genesis(founders).eras[0], replace(header, handover=council))


def tagged(tag: str, value: Any, shape: Any = None) -> bytes:
    """The hash of a tag and a value's encoding. Each type has its own tag (domain separation)."""
    return sha256(encode(f"tidemark/v1/{tag}") + encode(value, shape)).digest()


def merkle_root(leaves: list[bytes]) -> bytes:
    """The root of the tree over encoded leaves."""
    level = [_leaf(leaf) for leaf in leaves] or [bytes(32)]
    while len(level) > 1:
        odd = level[-1:] if len(level) % 2 else []
        level = [_node(*pair) for pair in zip(level[::2], level[1::2], strict=False)] + odd
    return level[0]


def _leaf(encoded: bytes) -> bytes:
    return sha256(b"\0" + encoded).digest()


def _node(left: bytes, right: bytes) -> bytes:
    return sha256(b"\1" + left + right).digest()


def encode(value: Any, shape: Any = None) -> bytes:
    """The canonical binary encoding of a value. A dataclass needs no `shape`."""
    chosen: Any = shape or (bytes if isinstance(value, Hex) else type(value))
    return _encoder(chosen)(value)


# Reading a type's annotations takes far longer than converting a value, so it is done once.
@functools.cache
def _encoder(shape: Any) -> Callable[[Any], bytes]:
    shape, width = _split(shape)
    origin, arguments = typing.get_origin(shape), typing.get_args(shape)
    if shape is bool:
        return lambda value: bytes([value])
    if shape is int:
        return lambda value: int.to_bytes(value, width, "little")
    if shape is str:
        return lambda value: encode(value.encode())
    if shape is bytes:
        return bytes if width else lambda value: _length(value) + bytes(value)
    if origin is list and width:
        return lambda value: sum(1 << member for member in value).to_bytes(width, "little")
    if origin is list:
        item = _encoder(arguments[0])
        return lambda value: _length(value) + b"".join(map(item, value))
    if type(None) in arguments:
        present = _encoder(arguments[0])
        return lambda value: b"\0" if value is None else b"\1" + present(value)
    if origin is None and issubclass(shape, enum.Enum):
        return lambda value: bytes([list(shape).index(value)])
    # No network of ours has a time to compute, and the encoding then leaves it out.
    fields = [(name, _encoder(field)) for name, field in _fields(shape) if name != "compute_ms"]
    return lambda value: b"".join([field(getattr(value, name)) for name, field in fields])


def _length(value: Sized) -> bytes:
    return len(value).to_bytes(4, "little")
