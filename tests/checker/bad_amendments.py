"""Amendments with one flaw each, made from docs/formats.md, and the code that docs/api.md gives it."""

from collections.abc import Iterable, Iterator
from typing import NamedTuple

from nacl.signing import SigningKey

from encoding import Json, encode
from operators import Operators
from proofs import Era, hashed
from readers import Readers
from record import ANCHOR

OTHER_HASH = "cd" * 32


class Case(NamedTuple):
    what: str
    code: str
    signed: Json

    def subject(self) -> Json:
        return {"what": self.what, "code": self.code, "hash": hash_of(self.signed["amendment"])}


def hash_of(amendment: Json) -> str:
    [(kind, change)] = amendment["change"].items()
    tag, struct = {"committee": (b"\0", "Council"), "registry": (b"\1", "RegistryChange")}[kind]
    head = encode("u64", amendment["number"]) + encode("Hash", amendment["previous"])
    value = head + encode("u64", amendment["expires"]) + tag + encode(struct, change)
    return hashed("amendment-hash", value).hex()


def sign(network: Era, amendment: Json, keys: Iterable[SigningKey]) -> Json:
    message = network.message("amendment", bytes.fromhex(hash_of(amendment)))
    signatures = {bytes(key.verify_key).hex(): key.sign(message).signature.hex() for key in keys}
    approvals = [{"key": key, "signature": signatures[key]} for key in sorted(signatures)]
    return {"amendment": amendment, "signatures": approvals}


def of_either_kind(
    mesh: Operators, good: Json, keys: list[SigningKey], applied: list[Json]
) -> Iterator[Case]:
    """`good` would be valid if `keys` signed it. `applied` has the earlier ones of its kind."""
    network, elsewhere = mesh.genesis.eras[0], Era(0, bytes.fromhex(OTHER_HASH), [])

    def changed(**fields: Json) -> Json:
        return sign(network, good | fields, keys)

    yield Case("altered", "bad_signature", changed(expires=0) | {"amendment": good})
    yield Case("for another network", "bad_signature", sign(elsewhere, good, keys))
    yield Case("by a stranger", "unauthorized", sign(network, good, [SigningKey.generate()]))
    yield Case("unsigned", "too_few_signatures", sign(network, good, []))
    yield Case("expired", "expired", changed(expires=0))
    yield Case("after another", "stale", changed(previous=OTHER_HASH))
    yield Case("too far ahead", "out_of_order", changed(number=good["number"] + 1))
    yield from (Case("the last again", "replayed", last) for last in applied[-1:])
    yield from (Case("an older one again", "stale", older) for older in applied[:-1])


def of_the_committee(
    mesh: Operators, draft: Json, old: list[int], new: list[int], applied: list[Json]
) -> Iterator[Case]:
    # Another expiry gives another hash than the real amendment's, so a batch would show which it took.
    good = draft | {"expires": draft["expires"] - 1}
    network, everyone = mesh.genesis.eras[0], {*old, *new}
    yield from of_either_kind(mesh, good, [*map(mesh.secret, everyone)], applied)
    absences = {
        "one short of the present quorum": old[: (len(old) - 1) // 3 + 1],
        "without a newcomer": new[-1:],
    }
    for what, absent in absences.items():
        keys = map(mesh.secret, everyone - set(absent))
        yield Case(what, "too_few_signatures", sign(network, good, keys))
    yield Case("by the registrar", "unauthorized", sign(network, good, [mesh.secret(None)]))
    if gone := [mesh.secret(v) for v in range(max(old)) if v not in everyone]:
        yield Case("by those who have left", "unauthorized", sign(network, good, gone))


async def of_the_registry(mesh: Operators, readers: Readers) -> list[Case]:
    """Each of these would close a project that the ballots use."""
    latest = await readers.get("latest", ANCHOR)
    terms = latest.body["batch"]["header"]["schedule"]["open"][-1]
    edition, network, registrar = (
        terms["editions"]["registry"],
        mesh.genesis.eras[0],
        [mesh.secret(None)],
    )
    applied = mesh.saved_orders()

    def changing(projects: list[Json], submitters: list[Json]) -> Json:
        change = {"registry": {"projects": projects, "submitters": submitters}}
        link = {"number": edition["number"] + 1, "previous": edition["hash"]}
        return link | {"expires": terms["epoch"] + 20, "change": change}

    closing = [{"project": mesh.projects[0], "name": None, "access": "retired"}]
    good = changing(closing, [])
    reopening = changing([*closing, {"project": mesh.retired, "name": None, "access": "open"}], [])
    revoked = [*mesh.probes][2]
    same_key = {"submitter": revoked, "key": mesh.genesis.submitters[revoked], "projects": []}
    many = [same_key | {"submitter": number} for number in range(30_000)]
    return [
        *of_either_kind(mesh, good, registrar, applied),
        Case(
            "by validators", "unauthorized", sign(network, good, map(mesh.secret, mesh.validators))
        ),
        Case("reopens a retired project", "invalid_amendment", sign(network, reopening, registrar)),
        Case(
            "brings a revoked key back",
            "invalid_amendment",
            sign(network, changing(closing, [same_key]), registrar),
        ),
        Case("over 1 MiB", "too_large", sign(network, changing(closing, many), registrar)),
    ]
