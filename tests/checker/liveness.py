"""What must happen, and how soon. Each check yields evidence of a violation."""

from collections import Counter
from collections.abc import Iterator
from math import inf

from counting import is_withheld, trouble_of
from facts import Facts
from proofs import Claim
from record import ANCHOR, Exchange, name
from safety import Evidence

REFUSAL_BOUND = 2  # seconds
RESUME_BOUND = 2  # epochs


def refusal_waits(facts: Facts) -> Iterator[tuple[float, Exchange]]:
    """How long each request hung at a validator that had no quorum."""
    requests = [e for e in facts.record.exchanges if e.route == "submit" and facts.honest(e)]
    for server in facts.validators:
        for start, end in facts.cut_off_spans(server):
            for request in requests:
                if request.server == server and start < request.answered and request.asked < end:
                    yield min(request.answered, end) - max(request.asked, start), request


def refused_within_two_seconds(facts: Facts) -> Evidence:
    for wait, request in refusal_waits(facts):
        if wait > REFUSAL_BOUND:
            yield f"{request} left a client hanging for {wait:.2f} s without a quorum"


def anchoring_waits(facts: Facts) -> Iterator[tuple[float, int]]:
    """For each epoch, how long a quorum and the anchor log were there after its cutoff, at a stretch."""
    for start, end in facts.spans(lambda p: facts.has_quorum(p) and ANCHOR not in p.silent):
        for epoch in range(facts.genesis.epoch_at(end)):
            anchored = facts.anchored[epoch].answered if epoch in facts.anchored else inf
            if anchored > start:
                yield min(anchored, end) - max(facts.genesis.cutoff(epoch), start), epoch


def anchored_within_two_epochs(facts: Facts) -> Evidence:
    for wait, epoch in anchoring_waits(facts):
        if wait > RESUME_BOUND * facts.genesis.length:
            yield f"epoch {epoch} was not anchored for {wait:.2f} s with a quorum there"


def receipt_waits(facts: Facts) -> Iterator[tuple[float, Claim]]:
    """How long a client that fails over waited, if it began in its claim's epoch and with a quorum."""
    latest_first = sorted(facts.receipts, key=lambda answer: -answer.exchange.answered)
    receipted = {answer.claim: answer.exchange.answered for answer in latest_first}
    insistent = {a.claim for a in facts.answers if a.exchange.subject["manner"] == "insistent"}
    for start, end in facts.spans(facts.has_quorum):
        for claim in insistent:
            sent = facts.first_sent[claim]
            if start < sent < min(end, facts.genesis.cutoff(claim.epoch)):
                yield min(receipted.get(claim, inf), end) - sent, claim


def receipted_within_two_epochs(facts: Facts) -> Evidence:
    for wait, claim in receipt_waits(facts):
        if wait > RESUME_BOUND * facts.genesis.length:
            yield f"{claim} had no receipt for {wait:.2f} s with a quorum there"


def resume_waits(facts: Facts) -> Iterator[tuple[float, float]]:
    """From each return of a quorum until the first receipt for something sent since."""
    for start, end in facts.spans(facts.has_quorum):
        fresh = (a for a in facts.receipts if facts.first_sent.get(a.claim, start) > start)
        if start > min(facts.first_sent.values()):
            yield min([end, *(answer.exchange.answered for answer in fresh)]) - start, start


def receipts_resume_within_two_epochs(facts: Facts) -> Evidence:
    for wait, start in resume_waits(facts):
        if wait > RESUME_BOUND * facts.genesis.length:
            yield f"no receipt came for {wait:.2f} s after a quorum returned at {start:.3f}"


def lost_disks_are_noticed_and_refilled(facts: Facts) -> Evidence:
    for server in [ANCHOR, *facts.validators]:
        for lost, whole in facts.disk_losses(server):
            if whole == inf:
                yield f"{name(server)} was never whole again after {lost:.3f}"
            since = facts.phase_at(lost).done
            asked = [
                e for e in facts.record.exchanges if e.server == server and since < e.asked < whole
            ]
            states = [e.body.get("state") for e in asked if e.route == "status" and e.status == 200]
            if server != ANCHOR and "recovering" not in states:
                yield f"{name(server)} never said that it was recovering after {lost:.3f}"
            if "ready" in states and "recovering" in states[states.index("ready") :]:
                yield f"{name(server)} said that it was ready before it noticed, after {lost:.3f}"
            for read in (e for e in asked if e.route == "binary" and e.status > 200):
                yield f"{read} lacked epoch {read.subject} after it said that it was ready"


def rot_is_mended_in_passing(facts: Facts) -> Evidence:
    """Each validator serves its whole history again, and none stops voting meanwhile."""
    for validator in facts.record.phases[-1].rotten:
        yield f"{name(validator)} never served all its history after it rotted"
    for status in facts.replies("status"):
        rotten = status.server in facts.phase_at(status.asked).rotten
        if rotten and status.body["state"] == "recovering":
            yield f"{status} took rot in an old batch for a lost disk"


def forkers_are_barred(facts: Facts) -> Evidence:
    """Evidence gets one window of epochs to be agreed, and the bar another to reach all open ones."""
    last, limits = max(facts.anchored), facts.record.charter["limits"]
    schedule = facts.header(last)["schedule"]
    until = {bar["lane"]: bar["until"] for bar in schedule["bars"]}
    for lane, proved in facts.forkers.items():
        epoch = facts.genesis.epoch_at(proved)
        if epoch + 2 * limits["window"] <= last:
            shut = all(lane in terms["barred"] for terms in schedule["open"])
            if not shut or until.get(lane, 0) < limits["bar_epochs"]:
                yield f"lane {lane} was proved forked in epoch {epoch}, and is not barred in {last}"


def all_history_is_served(facts: Facts) -> Evidence:
    """In the end, each honest server gives every batch that was anchored when the reading began."""
    last = facts.record.phases[-1]
    served = {
        (e.server, *e.subject) for e in facts.replies("batch", "binary") if e.asked > last.done
    }
    for epoch in (e for e, line in facts.anchored.items() if line.answered < last.begun):
        for server in {ANCHOR, *facts.last_committee()} - set(last.liars):
            if (server, epoch) not in served:
                yield f"{name(server)} did not serve epoch {epoch}"
        if epoch not in facts.entries:
            yield f"the entries of epoch {epoch} could not be read"


def no_process_ends_unasked(facts: Facts) -> Evidence:
    return iter(facts.record.exits)


def reads_of_rot(facts: Facts) -> Iterator[Exchange]:
    refused = (e for e in facts.record.exchanges if e.status == 503 and facts.honest(e))
    rotten = (e for e in refused if e.server in facts.phase_at(e.asked).rotten)
    return (exchange for exchange in rotten if exchange.body.get("code") == "unreadable")


def seen(facts: Facts) -> Counter[str]:
    results = [result for line in facts.anchored.values() for result in line.body["results"]]
    return Counter(
        [f"{answer.receipt['kind']} receipts" for answer in facts.receipts]
        + [f"refused {answer.refusal['code']}" for answer in facts.answers if answer.refusal]
        + [f"fate {exchange.body['fate']}" for exchange in facts.replies("fate")]
        + [f"{entry['listing']} entries" for entries in facts.entries.values() for entry in entries]
        + ["ties" for result in results if 2 * result["backers"] == result["submitters"]]
        + ["batches" if facts.header(epoch)["digests"] else "gaps" for epoch in facts.anchored]
        + ["troubled epochs" for epoch in facts.anchored if trouble_of(facts.header(epoch))]
        + ["results withheld" for result in results if is_withheld(result)]
        + ["forks proved" for _ in facts.forkers]
        + ["reads of rot" for _ in reads_of_rot(facts)]
    )


def the_run_met_every_case(facts: Facts) -> Evidence:
    """Checks that had nothing to judge would pass for nothing."""
    counts = seen(facts)
    cases = ["acked receipts", "listed receipts", "ties", "gaps", "forks proved", "reads of rot"]
    cases += ["results withheld"]
    cases += [f"refused {code}" for code in ("no_quorum", "bad_signature", "too_early", "too_late")]
    cases += [f"fate {fate}" for fate in ("backed", "outvoted", "no_consensus", "late", "conflict")]
    return (f"never seen: {case}" for case in [*cases, "fate absent"] if not counts[case])


CHECKS = [
    refused_within_two_seconds,
    anchored_within_two_epochs,
    receipted_within_two_epochs,
    receipts_resume_within_two_epochs,
    lost_disks_are_noticed_and_refilled,
    rot_is_mended_in_passing,
    forkers_are_barred,
    all_history_is_served,
    no_process_ends_unasked,
    the_run_met_every_case,
]
