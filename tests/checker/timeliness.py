"""Which votes and epochs may decide a result. Each check yields evidence of a violation."""

from collections.abc import Iterator
from math import inf

from facts import Facts
from liveness import REFUSAL_BOUND, RESUME_BOUND
from proofs import Claim
from record import ANCHOR, Phase
from safety import CLOCK_SLACK, Evidence

OVERTIME = 1  # seconds after its cutoff, for which a vote may still be taken as timely
SHARE = 0.25  # of an epoch, for which there must be a quorum if it is to have results
TRANSIT = 0.1  # seconds for which packets that were sent before a fault may still arrive


def is_overdue(facts: Facts, claim: Claim) -> bool:
    limit = facts.genesis.cutoff(claim.epoch) + OVERTIME + CLOCK_SLACK
    return facts.first_sent.get(claim, 0) > limit


def overdue_votes_do_not_count(facts: Facts) -> Evidence:
    """A liar can backdate a vote in its own lane. So once one runs, only receipts can show this."""
    for claim, listings in facts.listings.items():
        epoch, listing = listings[0]
        could_lie = facts.phase_at(facts.anchored[epoch].answered).liars
        if listing != "late" and is_overdue(facts, claim) and not could_lie:
            yield f"{claim} was first sent at {facts.first_sent[claim]:.3f}, and is {listing}"
    for exchange, claim, _, receipt, *_ in facts.receipts:
        if receipt["kind"] == "acked" and is_overdue(facts, claim):
            lane, epoch = receipt["parcel"]["header"]["lane"], receipt["parcel"]["header"]["epoch"]
            if epoch == claim.epoch and lane not in facts.phase_at(exchange.answered).liars:
                yield f"{exchange} shows that the honest lane {lane} took {claim} as timely"


def swallowed_epochs(facts: Facts) -> Iterator[int]:
    """Those that had a quorum, liars included, for too short a time. A brief silence is no outage."""
    genesis = facts.genesis
    outages = [(a + TRANSIT, b) for a, b in facts.cut_off_spans(ANCHOR) if b - a > REFUSAL_BOUND]
    for epoch in facts.anchored:
        start, cutoff = genesis.cutoff(epoch - 1), genesis.cutoff(epoch)
        lost = sum(max(0, min(b, cutoff) - max(a, start)) for a, b in outages)
        if genesis.length - lost < SHARE * genesis.length:
            yield epoch


def no_result_without_a_quorum(facts: Facts) -> Evidence:
    for epoch in swallowed_epochs(facts):
        if results := facts.anchored[epoch].body["results"]:
            yield f"epoch {epoch} had no quorum to speak of, and has the result {results[0]}"


def troubled(facts: Facts, phase: Phase) -> set[int]:
    """Those who may have been unable to take votes. Slow links and overloads excuse nobody."""
    if not facts.has_quorum(phase._replace(slow=[], overloaded=False)):
        return facts.validators
    cut_off = (v for v in facts.validators if facts.cut_off(phase, v))
    return {*phase.silent, *phase.forgetful, *phase.liars, *cut_off}


def sound_epochs(facts: Facts) -> Iterator[int]:
    """Those that opened in time, with a quorum that was sound until half-time and kept its disks."""
    genesis, phases = facts.genesis, facts.record.phases
    opened: dict[int, float] = {}
    for exchange, batch, _ in facts.sightings:
        for epoch in (terms["epoch"] for terms in batch["header"]["schedule"]["open"]):
            opened[epoch] = min(opened.get(epoch, inf), exchange.answered)
    ends = [*(phase.done for phase in phases[1:]), inf]
    for epoch, line in facts.anchored.items():
        start = genesis.cutoff(epoch - 1)
        since, until = start - RESUME_BOUND * genesis.length, start + genesis.length / 2
        during = (p for p, end in zip(phases, ends, strict=True) if p.begun < until and since < end)
        forgot = (p.lost_disks for p in phases if since < p.begun < line.answered)
        committee = facts.committee_of(epoch)
        absent = committee & set().union(*forgot, *(troubled(facts, phase) for phase in during))
        is_in_time = opened.get(epoch, inf) < start + SHARE * genesis.length
        if is_in_time and len(absent) <= (len(committee) - 1) // 3:
            yield epoch


def sound_epochs_are_not_void(facts: Facts) -> Evidence:
    for epoch in facts.void.intersection(sound_epochs(facts)):
        yield f"epoch {epoch} is void, though a sound quorum could take its votes"


CHECKS = [overdue_votes_do_not_count, no_result_without_a_quorum, sound_epochs_are_not_void]
