"""A record, sorted into the things that the checks ask about."""

from base64 import b64decode
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Callable, Iterator
from functools import cached_property
from io import BytesIO
from itertools import groupby
from math import inf
from typing import NamedTuple

from encoding import Invalid, Json, decode, require
from proofs import Claim, Genesis, is_given_up
from record import ANCHOR, Exchange, Phase, Record

# What reading a reply raises, if it has the wrong shape or fails verification.
UNSOUND = (Invalid, LookupError, TypeError, ValueError)


class Answer(NamedTuple):
    """What one submission of a request got: a receipt, a refusal, nonsense, or nothing."""

    exchange: Exchange
    claim: Claim
    genuine: bool
    receipt: Json = None
    deadline: int | None = None
    refusal: Json = None
    flaw: str | None = None


class Sighting(NamedTuple):
    """A signed header in any reply."""

    exchange: Exchange
    batch: Json
    epoch: int


def unpack(exchange: Exchange, position: int) -> tuple[Json, Json]:
    """The receipt or else the refusal that a request's submission at `position` got."""
    body, sent = exchange.body, exchange.subject["submissions"]
    if exchange.status != 200:
        require(body["status"] == exchange.status, "a refusal's status is not the reply's")
        return None, body
    if "kind" in body:
        return body, None
    require(len(body["outcomes"]) == len(sent), "there is not one outcome for each submission")
    [(kind, outcome)], claim = body["outcomes"][position].items(), sent[position]["claim"]
    if kind == "refused":
        return None, outcome
    if kind == "listed":
        return outcome | {"kind": kind, "claim": claim}, None
    return {
        "kind": kind,
        "submission": {"claim": claim, "signature": outcome["signature"]},
        "index": outcome["index"],
        "path": decode("[Hash]", BytesIO(b64decode(outcome["path"]))),
        "parcel": decode("AckedParcel", BytesIO(b64decode(body["parcels"][outcome["parcel"]]))),
    }, None


def signed_headers(body: Json) -> Iterator[Json]:
    if isinstance(body, dict):
        if "batch" in body:
            yield body["batch"]
        yield from body.get("batches", [])
        for inner in [
            *body.get("proofs", []),
            *(o.get("listed") for o in body.get("outcomes", [])),
        ]:
            yield from signed_headers(inner)


class Facts:
    def __init__(self, record: Record) -> None:
        self.record, self.genesis = record, Genesis(record.charter)
        self.validators = set(range(self.genesis.size))
        self.end = max(exchange.answered for exchange in record.exchanges)
        for line in self.anchored.values():
            if line.body["batch"]["header"]["handover"]:
                # A handover that fails leaves every later batch unsigned, which is then reported.
                flaw_in(self.genesis.follow, line.body["batch"])

    def last_committee(self) -> set[int]:
        return self.validators

    def committee_of(self, epoch: int) -> set[int]:
        return self.validators

    def phase_at(self, moment: float) -> Phase:
        index = bisect_right(self.record.phases, moment, key=lambda phase: phase.begun)
        return self.record.phases[max(0, index - 1)]

    def honest(self, exchange: Exchange) -> bool:
        return exchange.server not in self.phase_at(exchange.answered).liars

    def replies(self, *routes: str) -> list[Exchange]:
        """The successful replies of honest servers."""
        successes = (e for e in self.record.exchanges if e.route in routes and e.status == 200)
        return [exchange for exchange in successes if self.honest(exchange)]

    def answer(self, exchange: Exchange, position: int) -> Answer:
        claim = Claim(**exchange.subject["submissions"][position]["claim"])
        answer = Answer(exchange, claim, genuine=exchange.subject["manner"] != "forged")
        if not exchange.status:
            return answer
        try:
            receipt, refusal = unpack(exchange, position)
            if refusal:
                return answer._replace(refusal=refusal)
            named = Claim(**receipt.get("submission", receipt)["claim"])
            require(named == claim, "it is for another claim")
            return answer._replace(receipt=receipt, deadline=self.genesis.deadline(receipt))
        except UNSOUND as flaw:
            return answer._replace(flaw=repr(flaw))

    @cached_property
    def answers(self) -> list[Answer]:
        requests = (e for e in self.record.exchanges if e.route == "submit")
        return [self.answer(e, i) for e in requests for i in range(len(e.subject["submissions"]))]

    @cached_property
    def receipts(self) -> list[Answer]:
        """The valid ones. A liar's binds the mesh as much as any."""
        return [answer for answer in self.answers if answer.receipt]

    @cached_property
    def first_sent(self) -> dict[Claim, float]:
        """When each claim's true signature first left its submitter."""
        latest_first = sorted(self.answers, key=lambda answer: -answer.exchange.asked)
        return {answer.claim: answer.exchange.asked for answer in latest_first if answer.genuine}

    @cached_property
    def sightings(self) -> list[Sighting]:
        """All from honest servers, and those from liars that a quorum really signed."""
        found = []
        for exchange in self.record.exchanges:
            batches = list(signed_headers(exchange.body))
            if exchange.route == "binary" and exchange.status == 200:
                batches = [decode("SignedHeader", BytesIO(bytes.fromhex(exchange.body)))]
            for batch in batches:
                if self.honest(exchange) or not flaw_in(self.genesis.final, batch):
                    found.append(Sighting(exchange, batch, batch["header"]["epoch"]))
        return found

    @cached_property
    def anchored(self) -> dict[int, Exchange]:
        """The anchor log's stream, by epoch."""
        return {e.body["epoch"]: e for e in self.replies("stream") if e.server == ANCHOR}

    def is_given_up(self, epoch: int) -> bool:
        return epoch in self.anchored and is_given_up(self.header(epoch))

    def header(self, epoch: int) -> Json:
        return self.anchored[epoch].body["batch"]["header"]

    @cached_property
    def entries(self) -> dict[int, list[Json]]:
        """Each anchored batch's entries, as they were read back at the end."""
        entries: dict[int, list[Json]] = defaultdict(list)
        for page in self.replies("entries"):
            entries[page.subject[0]] += page.body["entries"]
        return {epoch: each for epoch, each in entries.items() if epoch in self.anchored}

    @cached_property
    def listings(self) -> dict[Claim, list[tuple[int, str]]]:
        """The batches that list each claim, and how."""
        listings = defaultdict(list)
        for epoch, entries in self.entries.items():
            for entry in entries:
                listings[Claim(**entry["claim"])].append((epoch, entry["listing"]))
        return dict(listings)

    @cached_property
    def forkers(self) -> dict[int, float]:
        """When an honest validator first served sound evidence against each."""
        return {
            self.genesis.forker(evidence): exchange.answered
            for exchange in reversed(self.replies("evidence"))
            for evidence in exchange.body
            if not flaw_in(self.genesis.forker, evidence)
        }

    def spans(self, holds: Callable[[Phase], bool]) -> Iterator[tuple[float, float]]:
        """The stretches of time in which something certainly held."""
        phases = self.record.phases
        ends = [*(phase.begun for phase in phases[1:]), self.end]
        for held, group in groupby(zip(phases, ends, strict=True), key=lambda pair: holds(pair[0])):
            run = list(group)
            if held:
                yield run[0][0].done, run[-1][1]

    def cut_off(self, phase: Phase, server: int) -> bool:
        """Whether it is up, and no quorum could have reached it, even through others or by lying."""
        up = self.validators - set(phase.silent)
        if server == ANCHOR:
            return all(self.cut_off(phase, validator) for validator in up)
        heard = {server}
        while more := {a for a in up - heard for b in heard if [a, b] not in phase.cuts}:
            heard |= more
        return server in up and len(heard) < self.genesis.quorum

    def cut_off_spans(self, server: int) -> Iterator[tuple[float, float]]:
        return self.spans(lambda phase: self.cut_off(phase, server))

    def has_quorum(self, phase: Phase) -> bool:
        """Whether a quorum of honest validators with sound disks all reach each other promptly."""
        if phase.overloaded:
            return False
        sound = self.validators - {*phase.silent, *phase.forgetful, *phase.liars, *phase.slow}
        while cuts := [v for cut in phase.cuts if sound.issuperset(cut) for v in cut]:
            sound.remove(max(sound, key=cuts.count))
        return len(sound) >= self.genesis.quorum

    def disk_losses(self, server: int) -> Iterator[tuple[float, float]]:
        """From each loss of its disk until it was whole again, which is infinity if it never was."""
        for loss in self.record.phases:
            if server in loss.lost_disks:
                later = (phase for phase in self.record.phases if phase.begun > loss.begun)
                yield loss.begun, next((p.begun for p in later if server not in p.forgetful), inf)


def flaw_in(verify: Callable[..., object], *arguments: object) -> str | None:
    try:
        verify(*arguments)
    except UNSOUND as flaw:
        return repr(flaw)
    return None
