"""The binary encoding of docs/formats.md, to and from the API's JSON."""

from io import BytesIO
from typing import Any

Json = Any


class Invalid(Exception):
    """Something that a server sent fails a rule of docs/formats.md or docs/api.md."""


def require(condition: object, otherwise: str) -> None:
    if not condition:
        raise Invalid(otherwise)


NUMBERS = {"u8": 1, "u32": 4, "u64": 8}
HEX = {"Hash": 32, "Key": 32, "Signature": 64}
NAMES: dict[str, list[Json]] = {
    "bool": [False, True],
    "Listing": ["counted", "late", "conflict"],
    "Access": ["open", "restricted", "retired"],
}
STRUCTS = {
    name: [tuple(field.split(":")) for field in fields.split()]
    for name, fields in {
        "Charter": "start_ms:u64 epoch_ms:u32 limits:Limits validators:[Member] coin:bytes"
        " projects:u32 submitters:[Key] described:[Project] assignments:[[u32]] registrar:Key?",
        "Project": "project:u32 name:string? access:Access",
        "Limits": "window:u32 late_window:u32 parcel_submissions:u32 lane_parcels:u32"
        " lane_submissions:u32 submitter_quota:u32 lead_parcels:u32 lead_submissions:u32"
        " bar_epochs:u32",
        "Member": "name:string key:Key",
        "Quorum": "signers:Set signatures:[Signature]",
        "Claim": "project:u32 epoch:u64 submitter:u32 hash:Hash",
        "Submission": "claim:Claim signature:Signature",
        "Vote": "project:u32 hash:Hash",
        "Bundle": "submitter:u32 epoch:u64 votes:[Vote]",
        "SignedHeader": "header:BatchHeader signatures:Quorum",
        "BatchHeader": "epoch:u64 previous:Hash results:Commitment entries:Commitment"
        " totals:Totals digests:Set schedule:Schedule handover:Council?",
        "Council": "validators:[Member] contacts:[Contact] coin:bytes limits:Limits registrar:Key?"
        " version:u32",
        "Contact": "name:string peer:string api:string",
        "Commitment": "count:u32 root:Hash",
        "Totals": "late:u32 conflict:u32 no_consensus:u32",
        "Schedule": "agreements:u64 floor:u64 open:[Terms] order:[u8] handicaps_ms:[u32] bars:[Bar]",
        "Terms": "epoch:u64 barred:Set editions:Editions",
        "Editions": "committee:Edition registry:Edition",
        "Edition": "number:u64 hash:Hash",
        "Bar": "lane:u8 until:u64",
        "ProjectResult": "project:u32 hash:Hash? backers:u32 submitters:u32",
        "Entry": "claim:Claim listing:Listing",
        "AckedParcel": "header:ParcelHeader acks:Acks",
        "Acks": "signers:Set signatures:[Signature] checkers:Set",
        "ParcelHeader": "epoch:u64 lane:u8 height:u32 previous:Hash count:u32 root:Hash"
        " shown:Hash? closes:bool",
        "RegistryChange": "projects:[Project] submitters:[Registration]",
        "Registration": "submitter:u32 key:Key? projects:[u32]",
        "Rescue": "era:u64 previous:Hash last:BatchHeader?",
        "Offer": "batch:SignedHeader results:[ProjectResult]",
    }.items()
}


def encode(kind: str, value: Json) -> bytes:
    if kind in NUMBERS:
        return int.to_bytes(value, NUMBERS[kind], "little")
    if kind in HEX:
        require(len(value) == 2 * HEX[kind], f"a {kind} has the wrong length")
        return bytes.fromhex(value)
    if kind in STRUCTS:
        return b"".join(encode(inner, value[field]) for field, inner in STRUCTS[kind])
    if kind in NAMES:
        return bytes([NAMES[kind].index(value)])
    if kind == "Set":
        require(value == sorted(set(value)), "a set is not strictly ascending")
        return sum(1 << member for member in value).to_bytes(16, "little")
    if kind.endswith("?"):
        return b"\0" if value is None else b"\1" + encode(kind[:-1], value)
    if kind.startswith("["):
        return encode("u32", len(value)) + b"".join(encode(kind[1:-1], item) for item in value)
    raw = value.encode() if kind == "string" else bytes.fromhex(value)
    return encode("u32", len(raw)) + raw


def take(source: BytesIO, count: int) -> bytes:
    raw = source.read(count)
    require(len(raw) == count, "an encoding ends early")
    return raw


def decode(kind: str, source: BytesIO) -> Json:
    if kind in NUMBERS:
        return int.from_bytes(take(source, NUMBERS[kind]), "little")
    if kind in HEX:
        return take(source, HEX[kind]).hex()
    if kind in STRUCTS:
        return {field: decode(inner, source) for field, inner in STRUCTS[kind]}
    if kind in NAMES:
        return NAMES[kind][decode("u8", source)]
    if kind == "Set":
        bits = int.from_bytes(take(source, 16), "little")
        return [member for member in range(128) if bits >> member & 1]
    if kind.endswith("?"):
        return decode(kind[:-1], source) if decode("bool", source) else None
    if kind.startswith("["):
        return [decode(kind[1:-1], source) for _ in range(decode("u32", source))]
    raw = take(source, decode("u32", source))
    return raw.decode() if kind == "string" else raw.hex()


def decode_entries(raw: bytes) -> list[Json]:
    """The compact entries that end a reply of `/v1/batches/{epoch}/binary`."""
    source = BytesIO(raw)

    def number() -> int:
        byte = take(source, 1)[0]
        return byte if byte < 128 else byte - 128 + (number() << 7)

    entries = []
    while source.tell() < len(raw):
        project, epoch, size = number(), number(), number()
        submitter = 0
        hashes: list[str] = []
        for _ in range(size):
            submitter += number()
            index, listing = divmod(number(), 3)
            if index == len(hashes):
                hashes.append(decode("Hash", source))
            claim = {"project": project, "epoch": epoch, "submitter": submitter}
            entries.append(
                {"claim": claim | {"hash": hashes[index]}, "listing": NAMES["Listing"][listing]}
            )
    return entries
