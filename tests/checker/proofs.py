"""Hashes, signatures, Merkle proofs, receipts and fates, as docs/formats.md defines them."""

from collections.abc import Callable
from hashlib import sha256
from typing import NamedTuple

import ed25519
from encoding import Json, encode, require

PAGE = 16
RESCUE_STRIDE = 1_000_000


class Claim(NamedTuple):
    """Sorts as the documents say that claims do."""

    project: int
    epoch: int
    submitter: int
    hash: str


def hashed(name: str, value: bytes) -> bytes:
    return sha256(encode("string", f"tidemark/v1/{name}") + value).digest()


def batch_hash(header: Json) -> str:
    return hashed("batch-header", encode("BatchHeader", header)).hex()


def leaf(value: bytes) -> bytes:
    return sha256(b"\0" + value).digest()


def node(left: bytes, right: bytes) -> bytes:
    return sha256(b"\1" + left + right).digest()


def commitment(kind: str, items: list[Json]) -> Json:
    level = [leaf(encode(f"[{kind}]", items[i : i + PAGE])) for i in range(0, len(items), PAGE)]
    while len(level) > 1:
        pairs = (level[i : i + 2] for i in range(0, len(level), 2))
        level = [node(*pair) if len(pair) == 2 else pair[0] for pair in pairs]
    return {"count": len(items), "root": (level[0] if level else bytes(32)).hex()}


def prove(value: bytes, index: int, count: int, path: list[str], root: str) -> None:
    require(index < count, "a leaf's index is past the end")
    climbed, siblings = leaf(value), [bytes.fromhex(sibling) for sibling in path]
    while count > 1:
        if index % 2 or index + 1 < count:
            require(siblings, "a path is too short")
            sibling = siblings.pop(0)
            climbed = node(sibling, climbed) if index % 2 else node(climbed, sibling)
        index, count = index // 2, (count + 1) // 2
    require(not siblings and climbed.hex() == root, "a path does not lead to its root")


def look_up(
    kind: str, pages: list[Json], committed: Json, key: Callable[[Json], Json], wanted: Json
) -> Json:
    """The item that `pages` prove present, or None if they prove that there is none."""
    leaves = -(-committed["count"] // PAGE)
    for page in pages:
        value = encode(f"[{kind}]", page["items"])
        prove(value, page["index"], leaves, page["path"], committed["root"])
    items = {key(item): item for page in pages for item in page["items"]}
    if wanted not in items and leaves:
        require(pages, "a proof is empty")
        first, last = pages[0]["index"], pages[-1]["index"]
        require([page["index"] for page in pages] == [*range(first, last + 1)], "a page is skipped")
        require(first == 0 or min(items) < wanted, "a proof starts too late")
        require(last == leaves - 1 or max(items) > wanted, "a proof ends too early")
    return items.get(wanted)


def is_given_up(header: Json) -> bool:
    schedule = header["schedule"]
    return list(schedule["handicaps_ms"][len(schedule["order"]) :][:1]) == [3]


def entry_in(header: Json, pages: list[Json], claim: Claim) -> Json:
    return look_up("Entry", pages, header["entries"], lambda item: Claim(**item["claim"]), claim)


def result_in(header: Json, pages: list[Json], project: int) -> Json:
    found = look_up("ProjectResult", pages, header["results"], lambda r: r["project"], project)
    return found or {"project": project, "hash": None, "backers": 0, "submitters": 0}


class Era:
    """The epochs of one committee, whose signatures mean nothing in any other."""

    def __init__(self, first_epoch: int, its_hash: bytes, members: list[Json]) -> None:
        self.first_epoch, self.hash = first_epoch, its_hash
        self.keys = [bytes.fromhex(member["key"]) for member in members]
        self.faults = (len(self.keys) - 1) // 3
        self.quorum = len(self.keys) - self.faults
        self.reopened: list[int] = []  # by the rescue that began it
        self.redeemable = False  # whether that rescue leaves their claims redeemable

    def message(self, name: str, value: bytes) -> bytes:
        tag = f"tidemark/v1/{name}".encode()
        return bytes([len(tag)]) + tag + self.hash + value

    def ack(self, header: Json, name: str = "ack") -> bytes:
        return self.message(name, hashed("parcel-header", encode("ParcelHeader", header)))

    def signed(self, message: bytes, signer: int, signature: str) -> None:
        require(signer < len(self.keys), "a signer is not in the committee")
        sound = ed25519.verify(self.keys[signer], message, encode("Signature", signature))
        require(sound, f"validator {signer}'s signature fails")

    def signed_by_quorum(self, message_of: Callable[[int], bytes], quorum: Json) -> None:
        signers, signatures = quorum["signers"], quorum["signatures"]
        require(signers == sorted(set(signers)), "signers are not strictly ascending")
        require(len(signatures) == len(signers) >= self.quorum, "too few signatures")
        for signer, signature in zip(signers, signatures, strict=True):
            self.signed(message_of(signer), signer, signature)


class Genesis:
    """A network's terms. Methods that verify something raise `Invalid` if it fails."""

    def __init__(self, charter: Json) -> None:
        self.hash = hashed("genesis", encode("Charter", charter))
        self.eras = [founding := Era(0, self.hash, charter["validators"])]
        self.size, self.faults, self.quorum = len(founding.keys), founding.faults, founding.quorum
        self.start: float = charter["start_ms"] / 1000
        self.length: float = charter["epoch_ms"] / 1000
        self.late_window: int = charter["limits"]["late_window"]
        self.projects: int = charter["projects"]
        self.submitters: list[str] = charter["submitters"]

    def epoch_at(self, moment: float) -> int:
        return int((moment - self.start) // self.length)

    def cutoff(self, epoch: int) -> float:
        return self.start + (epoch + 1) * self.length

    def era_of(self, epoch: int) -> Era:
        return next(era for era in reversed(self.eras) if era.first_epoch <= epoch)

    def lanes_of(self, epoch: int) -> Era:
        """The era in which an epoch's acks are signed, which is the one that first opened it."""
        return next(
            e for e in reversed(self.eras) if e.first_epoch <= epoch and epoch not in e.reopened
        )

    def rescue(self, signed: Json) -> None:
        """Follows a network's first rescue, if it comes after the newest era's first batch."""
        rescue, old = signed["rescue"], self.eras[-1]
        require(rescue["previous"] == old.hash.hex(), "a rescue is not of the newest era")
        require(rescue["era"] == RESCUE_STRIDE, "a rescue has the wrong number")
        tag = "redeemable-rescue-hash" if rescue.get("redeemable") else "rescue-hash"
        its_hash = hashed(tag, encode("Rescue", rescue))
        approvals = {bytes.fromhex(each["key"]): each["signature"] for each in signed["signatures"]}
        require(len(approvals) >= old.quorum, "too few signatures")
        for key, signature in approvals.items():
            old.signed(self.message("rescue", its_hash), old.keys.index(key), signature)
        era_hash = hashed("rescued-era", its_hash + encode("u64", 0))
        era = Era(rescue["last"]["epoch"] + 1, era_hash, [{"key": key.hex()} for key in old.keys])
        era.reopened = [terms["epoch"] for terms in rescue["last"]["schedule"]["open"]]
        era.redeemable = rescue.get("redeemable", False)
        self.eras.append(era)

    def follow(self, handover: Json) -> None:
        """Learns the next era from the signed header that announces it."""
        header = self.final(handover)
        *_, last, opened = header["schedule"]["open"]
        edition = opened["editions"]["committee"]
        require(header["epoch"] >= self.eras[-1].first_epoch, "a handover is of an earlier era")
        require(edition["number"] == len(self.eras), "a handover skips an era")
        members = header["handover"]["validators"]
        self.eras.append(Era(last["epoch"] + 1, bytes.fromhex(edition["hash"]), members))

    def message(self, name: str, value: bytes) -> bytes:
        return self.eras[0].message(name, value)

    def final(self, batch: Json) -> Json:
        """The header of a final batch."""
        era = self.era_of(batch["header"]["epoch"])
        message = era.message("batch", bytes.fromhex(batch_hash(batch["header"])))
        era.signed_by_quorum(lambda _: message, batch["signatures"])
        return batch["header"]

    def deadline(self, receipt: Json) -> int:
        """The deadline of a valid receipt."""
        if receipt["kind"] == "listed":
            header = self.final(receipt["batch"])
            require(entry_in(header, receipt["proof"], Claim(**receipt["claim"])), "not listed")
        else:
            header = receipt["parcel"]["header"]
            value = encode("Submission", receipt["submission"])
            prove(value, receipt["index"], header["count"], receipt["path"], header["root"])
            acks, era = receipt["parcel"]["acks"], self.lanes_of(header["epoch"])
            checkers = set(acks["checkers"])
            require(checkers <= set(acks["signers"]), "a checker is not a signer")
            require(len(checkers) > era.faults, "too few checkers")
            valid, stored = era.ack(header), era.ack(header, "stored")
            era.signed_by_quorum(lambda signer: valid if signer in checkers else stored, acks)
        return int(header["epoch"])

    def is_redeemable(self, claim: Claim, was_given_up: bool) -> bool:
        reopened = (epoch for era in self.eras if era.redeemable for epoch in era.reopened)
        return was_given_up or any(
            0 <= epoch - claim.epoch <= self.late_window for epoch in reopened
        )

    def fate(self, claim: Claim, proofs: list[Json]) -> str:
        last = claim.epoch + self.late_window
        for epoch, proof in enumerate(proofs, claim.epoch):
            header = self.final(proof["batch"])
            require(epoch > last or header["epoch"] == epoch, "a proof is for the wrong epoch")
            entry = entry_in(header, proof["entries"], claim)
            if entry and entry["listing"] != "counted":
                return str(entry["listing"])
            if entry:
                winner = result_in(header, proof["results"], claim.project)["hash"]
                return {claim.hash: "backed", None: "no_consensus"}.get(winner, "outvoted")
            require(epoch <= last, "a proof from after the window does not list the claim")
            if epoch == last and not self.is_redeemable(
                claim, is_given_up(proofs[0]["batch"]["header"])
            ):
                return "absent"
        return "redeemable" if len(proofs) > self.late_window else "pending"

    def forker(self, evidence: Json) -> int:
        """The validator that valid evidence convicts."""
        first, second = evidence["first"]["header"], evidence["second"]["header"]
        same_place = all(first[field] == second[field] for field in ("epoch", "lane", "height"))
        require(same_place and first != second, "the headers are no fork")
        era = self.lanes_of(first["epoch"])
        for side in (evidence["first"], evidence["second"]):
            era.signed(era.ack(side["header"]), first["lane"], side["signature"])
        return int(first["lane"])
