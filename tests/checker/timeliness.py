"""Which votes and epochs may decide a result. Each check yields evidence of a violation."""

from collections import defaultdict
from collections.abc import Iterator
from math import inf

from counting import (
    GIVEN_UP,
    STOPPED,
    STRAINED,
    extra_numbers,
    is_withheld,
    tally,
    trouble_of,
    votes_of,
)
from facts import Facts
from liveness import REFUSAL_BOUND, RESUME_BOUND
from proofs import Claim
from record import ANCHOR, Exchange, Phase
from safety import CLOCK_SLACK, Evidence

OVERTIME = 1  # seconds after its cutoff, for which a vote may still be taken as timely
SHARE = 0.25  # of an epoch: a vote that is sent this long before its cutoff is sent in time
FAILOVER = 3  # seconds that a client needs to get past faulty validators, however short the epochs
TRANSIT = 0.1  # seconds for which packets that were sent before a fault may still arrive
SILENCE = 1.5  # seconds for which a vote may wait without being a sign of overload
PROMPT = 0.5  # seconds: a validator that gives every receipt sooner is plainly not strained
CLOSING = 3.6  # seconds after its cutoff, by which a calm epoch is closed
UNJUDGED = 1 / 24  # of an epoch, at its end, which the validators' verdicts leave out
#: The manners of a client that goes on trying, and the refusals after which it may.
INSISTENT = ("insistent", "fanned")
PASSING = ("busy", "no_quorum", "recovering", "handed_over", "too_late")


def is_overdue(facts: Facts, claim: Claim) -> bool:
    limit = facts.genesis.cutoff(claim.epoch) + OVERTIME + CLOCK_SLACK
    return facts.first_sent.get(claim, 0) > limit


def overdue_votes_do_not_count(facts: Facts) -> Evidence:
    """A liar can put one in its own lane, and so have it listed. Its project then gets no hash."""
    for claim, listings in facts.listings.items():
        epoch, listing = listings[0]
        if listing == "late" or not is_overdue(facts, claim):
            continue
        line = facts.anchored[epoch]
        decided = [result["project"] for result in line.body["results"] if result["hash"]]
        if claim.project in decided or not facts.phase_at(line.answered).liars:
            yield f"{claim} was first sent at {facts.first_sent[claim]:.3f}, and is {listing}"
    for exchange, claim, _, receipt, *_ in facts.receipts:
        if receipt["kind"] == "acked" and is_overdue(facts, claim):
            lane, epoch = receipt["parcel"]["header"]["lane"], receipt["parcel"]["header"]["epoch"]
            if epoch == claim.epoch and lane not in facts.phase_at(exchange.answered).liars:
                yield f"{exchange} shows that the honest lane {lane} took {claim} as timely"


def sent_in_time(facts: Facts) -> dict[int, set[Claim]]:
    """By epoch, the votes of honest clients that had time to get them in, whether or not they did."""
    refused = {
        answer.claim
        for answer in facts.answers
        if answer.genuine and answer.refusal and facts.honest(answer.exchange)
        if answer.refusal["code"] not in PASSING
    }
    genesis, sent = facts.genesis, defaultdict(set)
    for exchange, claim, *_ in facts.answers:
        if exchange.subject["manner"] in INSISTENT and claim.epoch in facts.entries:
            least = 0 if trouble_of(facts.header(claim.epoch)) else FAILOVER
            if exchange.asked + max(least, SHARE * genesis.length) <= genesis.cutoff(claim.epoch):
                sent[claim.epoch].add(claim)
    return {epoch: claims - refused for epoch, claims in sent.items()}


def own_claims(facts: Facts, epoch: int) -> set[Claim]:
    claims = (Claim(**entry["claim"]) for entry in facts.entries[epoch])
    return {claim for claim in claims if claim.epoch == epoch}


def results_follow_all_that_was_sent(facts: Facts) -> Evidence:
    """A troubled epoch goes by the size of a lead, and so may by chance give a hash in an exact tie."""
    sent = sent_in_time(facts)
    for epoch in facts.entries:
        votes = votes_of(own_claims(facts, epoch) | sent.get(epoch, set()))
        for result in facts.anchored[epoch].body["results"]:
            due = tally(result["project"], votes[result["project"]])
            is_chance = 2 * due["backers"] == due["submitters"] and trouble_of(facts.header(epoch))
            if result["hash"] not in (None, due["hash"]) and not is_chance:
                yield f"epoch {epoch} has {result}, and all that was sent in time makes {due}"


def troubled_headers_add_up(facts: Facts) -> Evidence:
    signatures: dict[Claim, set[str]] = defaultdict(set)
    for request in (e for e in facts.record.exchanges if e.route == "submit"):
        for submission in request.subject["submissions"]:
            signatures[Claim(**submission["claim"])].add(submission["signature"])
    for epoch in facts.entries:
        header = facts.header(epoch)
        if not header["digests"] and facts.is_given_up(epoch - 1):
            if extra_numbers(header) != [GIVEN_UP, 0, 0, 0]:
                yield f"epoch {epoch}: a rescue gave up this gap, which states {extra_numbers(header)}"
            continue
        is_reopened = any(epoch in era.reopened for era in facts.genesis.eras)
        if not (trouble := trouble_of(header)):
            if is_reopened:
                yield f"epoch {epoch}: a rescue reopened it, and it is not given up"
            if len(header["schedule"]["handicaps_ms"]) != len(header["schedule"]["order"]):
                yield f"epoch {epoch}: {extra_numbers(header)} are no trouble"
            continue
        covering: dict[int, list[set[str]]] = defaultdict(list)
        for claim in own_claims(facts, epoch):
            covering[claim.submitter] += [signatures[claim]] if claim in signatures else []
        split = sum(not set.intersection(*each) for each in covering.values() if each)
        is_amended = header["schedule"]["open"][0]["editions"]["registry"]["number"] > 0
        if not (
            header["digests"]
            and trouble.cause in ((GIVEN_UP,) if is_reopened else (STRAINED, STOPPED))
            and trouble.whole + split <= trouble.voters == len(covering) <= trouble.keys
            and (is_amended or trouble.keys == len(facts.genesis.submitters))
        ):
            yield f"epoch {epoch}: {trouble}, with {len(covering)} voters, {split} of them not whole"


def outages(facts: Facts) -> list[tuple[float, float]]:
    """When no quorum could meet, even with the liars' help. A brief silence is no outage."""
    return [(a, b) for a, b in facts.cut_off_spans(ANCHOR) if b - a > REFUSAL_BOUND]


def swallowed_epochs(facts: Facts) -> Iterator[int]:
    """Those that had a quorum for less than a quarter of their length."""
    genesis, spans = facts.genesis, outages(facts)
    for epoch in facts.anchored:
        start, cutoff = genesis.cutoff(epoch - 1), genesis.cutoff(epoch)
        lost = sum(max(0, min(b, cutoff) - max(a + TRANSIT, start)) for a, b in spans)
        if genesis.length - lost < SHARE * genesis.length:
            yield epoch


def interrupted_epochs(facts: Facts) -> Iterator[int]:
    """Those with a moment at which the validators must have known that they had no quorum."""
    genesis, spans = facts.genesis, outages(facts)
    for epoch in facts.anchored:
        start, end = genesis.cutoff(epoch - 1), genesis.cutoff(epoch) - UNJUDGED * genesis.length
        if any(max(a + REFUSAL_BOUND, start + CLOCK_SLACK) < min(b, end) for a, b in spans):
            yield epoch


def no_result_without_a_quorum(facts: Facts) -> Evidence:
    for epoch in swallowed_epochs(facts):
        for result in facts.anchored[epoch].body["results"]:
            if result["hash"]:
                yield f"epoch {epoch} had no quorum to speak of, and has the result {result}"
    for epoch in interrupted_epochs(facts):
        if facts.header(epoch)["digests"] and not trouble_of(facts.header(epoch)):
            yield f"epoch {epoch} had an outage, and its header states no trouble"


def faulty(facts: Facts, phase: Phase) -> set[int]:
    """Those who may have been unable to take votes."""
    if not facts.has_quorum(phase._replace(slow=[])):
        return facts.validators
    cut_off = (v for v in facts.validators if facts.cut_off(phase, v))
    stragglers = phase.slow if len(phase.slow) <= facts.genesis.faults else []
    return {*stragglers, *phase.silent, *phase.forgetful, *phase.liars, *cut_off}


def is_healthy(facts: Facts, epoch: int) -> bool:
    """Whether it opened in time, at most f validators were faulty, and the others had no overload."""
    genesis, phases = facts.genesis, facts.record.phases
    start, cutoff = genesis.cutoff(epoch - 1), genesis.cutoff(epoch)
    openings = (
        exchange.answered
        for exchange, batch, _ in facts.sightings
        if any(terms["epoch"] == epoch for terms in batch["header"]["schedule"]["open"])
    )
    if min(openings, default=inf) > start:
        return False

    # A mesh has two epochs in which to resume, but an honest quorum's new receipt shows that it has.
    served = (a for a in facts.receipts if a.exchange.answered < start - SILENCE)
    resumed = [facts.first_sent[a.claim] for a in served if not facts.phase_at(start).liars]
    since, until = max([start - RESUME_BOUND * genesis.length, *resumed]), cutoff + CLOSING
    ends = [*(phase.done for phase in phases[1:]), inf]
    during = [p for p, end in zip(phases, ends, strict=True) if p.begun < until and since < end]
    committee = facts.committee_of(epoch)
    forgot = (p.lost_disks for p in phases if since < p.begun < facts.anchored[epoch].answered)
    absent = set().union(*forgot, *(faulty(facts, phase) for phase in during))
    quorum, sound = len(committee) - (len(committee) - 1) // 3, committee - absent
    waits = [
        (request.server, request.asked, wait_of(facts, request))
        for request in facts.record.exchanges
        if request.route == "submit" and start - SILENCE < request.asked < until
        if request.server in sound
    ]

    def prompt_after(moment: float) -> set[int]:
        near = [(server, wait) for server, asked, wait in waits if 0 <= asked - moment < SILENCE]
        return {server for server, _ in near} - {server for server, wait in near if wait >= PROMPT}

    # We see only some of a validator's strain. So one sign of it casts doubt on all of them, which only
    # a quorum's prompt receipts remove.
    signs = (asked for _, asked, wait in waits if wait >= SILENCE and asked < cutoff)
    return len(sound) >= quorum and all(len(prompt_after(it)) >= quorum for it in signs)


def wait_of(facts: Facts, request: Exchange) -> float:
    """The round trip is no wait, once every link has been slow for long enough to get used to."""
    phase = facts.phase_at(request.asked)
    is_usual = len(phase.slow) > facts.genesis.faults
    is_usual &= request.asked > phase.done + RESUME_BOUND * facts.genesis.length
    wait = request.answered - request.asked - 2 * phase.delay * is_usual
    return max(wait, PROMPT) if "busy" in str(request.body) else wait


def healthy_epochs_withhold_nothing(facts: Facts) -> Evidence:
    for epoch, line in facts.anchored.items():
        if any(map(is_withheld, line.body["results"])) and is_healthy(facts, epoch):
            yield f"epoch {epoch} was healthy, and states {trouble_of(facts.header(epoch))}"


CHECKS = [
    overdue_votes_do_not_count,
    results_follow_all_that_was_sent,
    troubled_headers_add_up,
    no_result_without_a_quorum,
    healthy_epochs_withhold_nothing,
]
