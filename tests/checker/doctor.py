"""Shows that each check can fail: after a check passes, it must object to doctored copies of the record."""

from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from copy import deepcopy
from dataclasses import replace
from itertools import permutations
from typing import TypeVar

import amendments
import eras
import liveness
import observers
import pace
import replaced
import rescue
import safety
import timeliness
from counting import STOPPED, STRAINED, Trouble
from encoding import Json
from facts import Facts
from proofs import Claim
from record import ANCHOR, BRIEF_OBSERVER, FULL_OBSERVER, Exchange, Record

T = TypeVar("T")
Check = Callable[[Facts], safety.Evidence]
Doctored = Iterator[tuple[str, Record]]

OTHER_HASH = "ab" * 32
DOCTORS: dict[Check, Callable[[Facts], Doctored]] = {}


def missed_by(check: Check, facts: Facts) -> list[str]:
    """What was done to each doctored record that `check` let pass."""
    try:
        doctored = DOCTORS[check](facts)
        return [what for what, record in doctored if not any(check(type(facts)(record)))]
    except NothingToDoctor:
        return ["the record has nothing of the kind that this check judges"]


class NothingToDoctor(Exception):
    pass


def against(check: Check) -> Callable[[Callable[[Facts], Doctored]], object]:
    return lambda doctor: DOCTORS.setdefault(check, doctor)


def first(candidates: Iterable[T]) -> T:
    for candidate in candidates:
        return candidate
    raise NothingToDoctor


def swap(facts: Facts, old: Exchange, **fields: Json) -> Record:
    exchanges = [old._replace(**fields) if e is old else e for e in facts.record.exchanges]
    return replace(facts.record, exchanges=exchanges)


def edit(facts: Facts, exchange: Exchange, path: str, change: Callable[[Json], Json]) -> Record:
    """The record with one value changed, at a dotted path into one reply."""
    root = {"body": deepcopy(exchange.body)}
    holder: Json = root
    *steps, last = (int(s) if s[-1].isdigit() else s for s in ["body", *path.split(".")])
    for step in steps:
        holder = holder[step]
    holder[last] = change(holder[last])
    return swap(facts, exchange, **root)


def keep(facts: Facts, wanted: Callable[[Exchange], bool]) -> Record:
    return replace(facts.record, exchanges=[*filter(wanted, facts.record.exchanges)])


def rephase(facts: Facts, **fields: Json) -> Record:
    return replace(facts.record, phases=[phase._replace(**fields) for phase in facts.record.phases])


def hold_up(facts: Facts, delay: Callable[[Exchange], float]) -> Record:
    exchanges = [e._replace(answered=e.answered + delay(e)) for e in facts.record.exchanges]
    return replace(facts.record, exchanges=exchanges)


def other(_: Json) -> str:
    return OTHER_HASH


def line(facts: Facts) -> Exchange:
    """A batch with results, in the anchor log's stream."""
    return first(e for e in facts.anchored.values() if e.body["results"])


def calm_line(facts: Facts) -> tuple[Exchange, int]:
    """A calm batch, and the place in it of a hash that our own clients elected by one vote."""
    return first(
        (exchange, place)
        for epoch, exchange in facts.anchored.items()
        for place, result in enumerate(exchange.body["results"])
        if result["hash"] and 2 * result["backers"] == result["submitters"] + 1
        if any(a.claim[:2] == (result["project"], epoch) for a in facts.receipts)
    )


def with_trouble(facts: Facts, batch: Exchange, numbers: Iterable[int]) -> Record:
    size = len(batch.body["batch"]["header"]["schedule"]["order"])
    path = "batch.header.schedule.handicaps_ms"
    return edit(facts, batch, path, lambda handicaps: [*handicaps[:size], *numbers])


def entry(facts: Facts, listing: str) -> tuple[Exchange, int]:
    """The page and the place of a receipted entry."""
    receipted = [answer.claim._asdict() for answer in facts.receipts]
    return first(
        (page, place)
        for page in facts.replies("entries")
        for place, each in enumerate(page.body["entries"])
        if each["listing"] == listing and each["claim"] in receipted
    )


def outage(facts: Facts) -> tuple[int, float, float]:
    """The validator that was cut off for longest, and from when to when."""
    spans = ((v, *span) for v in facts.validators for span in facts.cut_off_spans(v))
    return first(sorted(spans, key=lambda span: span[1] - span[2]))


@against(safety.one_batch_an_epoch)
def rivals(facts: Facts) -> Doctored:
    latest = first(facts.replies("latest"))
    yield "another batch", edit(facts, latest, "batch.header.entries.root", other)
    status = first(e for e in facts.replies("status") if e.body.get("recent"))
    yield "another hash in a status", edit(facts, status, "recent.0.hash", other)
    yield "a rival at the log", swap(facts, first(facts.replies("rivals")), body=[{}])


@against(safety.batches_are_signed)
def unsigned(facts: Facts) -> Doctored:
    def one_short(quorum: Json) -> Json:
        return {field: each[: facts.genesis.quorum - 1] for field, each in quorum.items()}

    yield "a quorum one short", edit(facts, line(facts), "batch.signatures", one_short)
    yield "a changed header", edit(facts, line(facts), "batch.header.previous", other)


@against(safety.contents_match_headers)
def other_contents(facts: Facts) -> Doctored:
    yield "a changed result", edit(facts, line(facts), "results.0.hash", other)
    yield "a wrong label", edit(facts, line(facts), "hash", other)
    yield "a result not proved", edit(facts, first(facts.replies("result")), "result.hash", other)
    binary = first(facts.replies("binary"))
    yield "an extra entry", swap(facts, binary, body=binary.body + "0000010000" + OTHER_HASH)


@against(safety.entries_match_headers)
def other_entries(facts: Facts) -> Doctored:
    page, place = entry(facts, "counted")
    yield "a changed entry", edit(facts, page, f"entries.{place}.listing", lambda _: "late")


@against(safety.receipts_are_valid)
def bad_receipts(facts: Facts) -> Doctored:
    acked = first(e for e in facts.replies("submit") if e.body.get("kind") == "acked")
    yield "a wrong path", edit(facts, acked, "path", lambda path: [*path, OTHER_HASH])
    yield "shuffled acks", edit(facts, acked, "parcel.acks.signatures", lambda acks: acks[::-1])
    yield "no checkers", edit(facts, acked, "parcel.acks.checkers", lambda _: [])
    yield "another's receipt", edit(facts, acked, "submission.claim.hash", other)
    spare = first(
        exchange
        for exchange in facts.replies("submit")
        if (acks := exchange.body.get("parcel", {}).get("acks"))
        and len(acks["checkers"]) > facts.genesis.faults + 1
    )
    yield (
        "checking passed off as storing",
        edit(facts, spare, "parcel.acks.checkers", lambda checkers: checkers[1:]),
    )
    # An owner asks f + 2 peers to check. If those are all that it has, nobody need ever only store.
    if facts.genesis.size - 1 <= facts.genesis.faults + 2:
        return
    unchecked = first(
        exchange
        for exchange in facts.replies("submit")
        if (acks := exchange.body.get("parcel", {}).get("acks"))
        and acks["checkers"] != acks["signers"]
    )
    yield (
        "storing passed off as checking",
        edit(facts, unchecked, "parcel.acks", lambda acks: acks | {"checkers": acks["signers"]}),
    )


@against(safety.receipts_are_honoured)
def lost_submissions(facts: Facts) -> Doctored:
    page, place = entry(facts, "counted")
    yield "a dropped entry", edit(facts, page, "entries", lambda e: e[:place] + e[place + 1 :])
    past = page.subject[0] + facts.genesis.late_window + 1
    yield "a listing past the deadline", swap(facts, page, subject=[past, 0])


@against(safety.late_is_marked_late)
def wrong_marks(facts: Facts) -> Doctored:
    page, place = entry(facts, "late")
    yield "late but counted", edit(facts, page, f"entries.{place}.listing", lambda _: "counted")
    page, place = entry(facts, "counted")
    yield "on time but late", edit(facts, page, f"entries.{place}.listing", lambda _: "late")


@against(safety.fates_are_true)
def false_fates(facts: Facts) -> Doctored:
    backed = first(e for e in facts.replies("fate") if e.body["fate"] == "backed")
    yield "a false fate", edit(facts, backed, "fate", lambda _: "absent")
    yield "an unproved fate", edit(facts, backed, "proofs", lambda _: [])


@against(safety.outcomes_are_proved)
def unproved_outcomes(facts: Facts) -> Doctored:
    reply = first(e for e in facts.replies("outcomes") if e.body["batches"])
    yield "a claim left out", edit(facts, reply, "proofs", lambda proofs: proofs[1:])
    yield "no wait for the batch", edit(facts, reply, "proofs.0", lambda _: [])
    yield "a changed header", edit(facts, reply, "batches.0.header.previous", other)
    yield "a changed entry", edit(facts, reply, "proofs.0.0.entries.0.items.0.claim.hash", other)


@against(safety.listed_at_most_once)
def duplicates(facts: Facts) -> Doctored:
    page, place = entry(facts, "counted")
    later = first(e for e in facts.replies("entries") if e.subject[0] > page.subject[0])
    again = page.body["entries"][place] | {"listing": "late"}
    yield "listed again later", edit(facts, later, "entries", lambda entries: [*entries, again])


@against(safety.forgeries_get_nowhere)
def forgeries(facts: Facts) -> Doctored:
    page, place = entry(facts, "counted")
    yield "an entry that nobody sent", edit(facts, page, f"entries.{place}.claim.hash", other)
    # A claim that was also sent elsewhere would still be genuine.
    sendings = Counter(answer.claim for answer in facts.answers)
    sent = first(answer for answer in facts.receipts if sendings[answer.claim] == 1).exchange
    yield "a receipt for a forgery", swap(facts, sent, subject=sent.subject | {"manner": "forged"})


@against(safety.results_are_strict_majorities)
def miscounts(facts: Facts) -> Doctored:
    tied, place = first(
        (exchange, place)
        for exchange in facts.anchored.values()
        for place, result in enumerate(exchange.body["results"])
        if result["hash"] is None
    )
    yield "a guess", edit(facts, tied, f"results.{place}.hash", other)
    yield "a vote counted twice", edit(facts, line(facts), "results.0.backers", lambda n: n + 1)
    yield "a wrong total", edit(facts, line(facts), "batch.header.totals.late", lambda n: n + 1)
    calm, place = calm_line(facts)
    yield "withheld in a calm epoch", edit(facts, calm, f"results.{place}.hash", lambda _: None)
    yield "a lead of one in a troubled epoch", with_trouble(facts, calm, (STRAINED, 99, 99, 99))
    page, place = entry(facts, "conflict")
    yield "a hidden conflict", edit(facts, page, f"entries.{place}.listing", lambda _: "counted")


@against(safety.epochs_come_in_order)
def disorder(facts: Facts) -> Doctored:
    batch = line(facts)
    yield "a skipped epoch", swap(facts, batch, subject=[batch.subject[0] - 1])
    yield "a broken link", edit(facts, batch, "batch.header.previous", other)
    yield "an early batch", swap(facts, batch, answered=facts.genesis.start)
    seen = first(e for e in facts.replies("stream") if e.server != ANCHOR)
    just_before = facts.genesis.cutoff(seen.body["epoch"]) - 0.05
    yield "an early batch at a validator", swap(facts, seen, answered=just_before)


@against(safety.gaps_are_empty)
def full_gaps(facts: Facts) -> Doctored:
    yield "a gap with contents", edit(facts, line(facts), "batch.header.digests", lambda _: [])
    yield "too few digests", edit(facts, line(facts), "batch.header.digests", lambda _: [0])


@against(safety.reported_batches_stay)
def lost_batches(facts: Facts) -> Doctored:
    read = first(e for e in reversed(facts.replies("batch")) if e.server == ANCHOR)
    yield "a lost batch", swap(facts, read, subject=[0], status=404, body={"code": "not_final"})
    rot = first(liveness.reads_of_rot(facts))
    yield "rot called not final", edit(facts, rot, "code", lambda _: "not_final")
    yield "unreadable with no rot", rephase(facts, rotten=[])
    yield "a step back", edit(facts, facts.replies("latest")[-1], "epoch", lambda _: 0)


@against(safety.catches_up_before_answering)
def stale_answers(facts: Facts) -> Doctored:
    # The check concerns only servers that were started once there were batches to miss.
    phases = facts.record.phases
    restarted = {server for phase in phases[len(phases) // 2 :] for server in phase.started}
    latest = first(e for e in reversed(facts.replies("latest")) if e.server in restarted - {ANCHOR})
    yield "a stale answer", edit(facts, latest, "epoch", lambda _: 0)


@against(safety.anchor_refuses_forgeries)
def accepted_offers(facts: Facts) -> Doctored:
    offer = first(e for e in facts.record.exchanges if e.route == "offer" and e.status == 422)
    yield "a forgery anchored", swap(facts, offer, status=200)


@against(safety.only_liars_are_accused)
def slander(facts: Facts) -> Doctored:
    acked = first(a.receipt for a in facts.receipts if a.receipt["kind"] == "acked")
    side = {"header": acked["parcel"]["header"], "signature": "00" * 64}
    fork = {"first": side, "second": side | {"header": side["header"] | {"root": OTHER_HASH}}}
    yield "unsigned evidence", swap(facts, first(facts.replies("evidence")), body=[fork])
    bars = [{"lane": lane, "until": 1} for lane in facts.validators]
    yield (
        "honest lanes barred",
        edit(facts, line(facts), "batch.header.schedule.bars", lambda _: bars),
    )


@against(safety.barred_lanes_carry_nothing)
def leaky_bars(facts: Facts) -> Doctored:
    last, newest = facts.anchored[max(facts.anchored)], "batch.header.schedule.open.-1.barred"
    yield "a bar lifted early", edit(facts, last, newest, lambda _: [])
    parcels = (a.receipt["parcel"] for a in facts.receipts if a.receipt["kind"] == "acked")
    acked = {parcel["header"]["epoch"] for parcel in parcels}
    opener = first(
        batch
        for epoch, batch in facts.anchored.items()
        if facts.header(epoch)["schedule"]["open"][-1]["epoch"] in acked
    )
    yield "acks despite a bar", edit(facts, opener, newest, lambda _: [*facts.validators])


@against(safety.refusals_are_truthful)
def false_refusals(facts: Facts) -> Doctored:
    sent = first(a.exchange for a in facts.receipts if a.exchange.subject["manner"] == "insistent")
    for code in ("bad_signature", "too_early", "too_late"):
        status = safety.REFUSALS[code]
        refusal = {"code": code, "status": status}
        yield f"a false {code}", swap(facts, sent, status=status, body=refusal, asked=facts.end)
    garbage = first(e for e in facts.record.exchanges if e.route == "garbage" and e.status)
    yield "garbage taken", swap(facts, garbage, status=200, body={})


@against(safety.nothing_new_without_a_quorum)
def progress_without_a_quorum(facts: Facts) -> Doctored:
    server, start, end = outage(facts)
    moved = {"server": server, "answered": (start + end) / 2}
    fresh = first(a.exchange for a in facts.receipts if facts.first_sent[a.claim] > start)
    yield "a receipt", swap(facts, fresh, **moved)
    yield "a batch", swap(facts, facts.anchored[facts.genesis.epoch_at(end)], **moved)


@against(timeliness.overdue_votes_do_not_count)
def overdue_votes(facts: Facts) -> Doctored:
    sendings = Counter(answer.claim for answer in facts.answers)
    sent, claim = first(
        (answer.exchange, answer.claim)
        for answer in facts.receipts
        if answer.receipt["kind"] == "acked"
        and answer.deadline == answer.claim.epoch
        and any(
            result["project"] == answer.claim.project and result["hash"]
            for result in facts.anchored[answer.claim.epoch].body["results"]
        )
        and sendings[answer.claim] == 1
    )
    overdue = facts.genesis.cutoff(claim.epoch) + timeliness.OVERTIME + 0.05
    yield "counted, with no receipt", swap(facts, sent, asked=overdue, status=0)
    others = facts.validators - {sent.server}
    lane = facts.answer(sent, 0).receipt["parcel"]["header"]["lane"]
    among_liars = rephase(facts, liars=[min(others - {lane})]).phases
    yield "among liars", replace(swap(facts, sent, asked=overdue), phases=among_liars)
    stranger_lies = rephase(facts, liars=[max(facts.validators) + 1]).phases
    unanswered = swap(facts, sent, asked=overdue, status=0)
    yield "among liars, with no receipt", replace(unanswered, phases=stranger_lies)


@against(timeliness.results_follow_all_that_was_sent)
def lost_votes(facts: Facts) -> Doctored:
    calm, place = calm_line(facts)
    epoch, project = calm.body["epoch"], calm.body["results"][place]["project"]
    # One of these makes a tie, and both leave the hash with less than half.
    claims = [Claim(project, epoch, 10**6 + each, OTHER_HASH)._asdict() for each in range(2)]

    def lose(record: Record, count: int, ahead: float) -> Record:
        sent = [{"claim": claim, "signature": ""} for claim in claims[:count]]
        asked = facts.genesis.cutoff(epoch) - ahead - 0.01
        subject = {"manner": "insistent", "submissions": sent}
        lost = Exchange("submit", 0, subject, asked, asked, 0, None)
        return replace(record, exchanges=[*record.exchanges, lost])

    quarter = timeliness.SHARE * facts.genesis.length
    yield "a tie in a calm epoch", lose(facts.record, 1, max(quarter, timeliness.FAILOVER))
    troubled = with_trouble(facts, calm, (STRAINED, 1, 1, 1))
    yield "a minority in a troubled epoch", lose(troubled, 2, quarter)


@against(timeliness.troubled_headers_add_up)
def false_trouble(facts: Facts) -> Doctored:
    calm, _ = calm_line(facts)
    voters = len({claim.submitter for claim in timeliness.own_claims(facts, calm.body["epoch"])})
    true = Trouble(STOPPED, len(facts.genesis.submitters), voters, 0)
    for what, numbers in {
        "an unknown cause": true._replace(cause=3),
        "a voter too many": true._replace(voters=voters + 1),
        "all whole, though some signed twice": true._replace(whole=voters),
        "too few keys": true._replace(keys=voters - 1),
        "a number short": true[:-1],
    }.items():
        yield what, with_trouble(facts, calm, numbers)


@against(timeliness.no_result_without_a_quorum)
def results_of_an_outage(facts: Facts) -> Doctored:
    swallowed = first(timeliness.swallowed_epochs(facts))
    results = calm_line(facts)[0].body["results"]
    yield "a result", edit(facts, facts.anchored[swallowed], "results", lambda _: results)
    interrupted = facts.anchored[first(timeliness.interrupted_epochs(facts))]
    calm = calm_line(facts)[0].body["batch"]
    yield "an outage called calm", edit(facts, interrupted, "batch", lambda _: calm)


@against(timeliness.healthy_epochs_withhold_nothing)
def withheld_without_cause(facts: Facts) -> Doctored:
    def withheld(epochs: Iterable[int]) -> Record:
        decided = (e for e in epochs if any(r["hash"] for r in facts.anchored[e].body["results"]))
        batch = facts.anchored[first(e for e in decided if timeliness.is_healthy(facts, e))]
        return edit(facts, batch, "results", lambda all_: [r | {"hash": None} for r in all_])

    yield "the first healthy epoch", withheld(facts.anchored)
    yield "the last healthy epoch", withheld(reversed(facts.anchored))
    for phase, end in pace.stretched(facts):
        slow = range(facts.genesis.epoch_at(phase.done) + 1, facts.genesis.epoch_at(end))
        # A starved machine can make them all look overloaded.
        with suppress(NothingToDoctor):
            yield "one of slow agreements", withheld(slow)


@against(liveness.refused_within_two_seconds)
def hanging(facts: Facts) -> Doctored:
    server, start, _ = outage(facts)
    sent = first(facts.receipts).exchange
    yield "a wait of 2.1 s", swap(facts, sent, server=server, asked=start, answered=start + 2.1)


@against(liveness.anchored_within_two_epochs)
def slow_batches(facts: Facts) -> Doctored:
    ended = facts.anchored[facts.genesis.epoch_at(outage(facts)[2]) - 1]
    yield "a slow resume", swap(facts, ended, answered=facts.end)
    yield "an epoch never anchored", keep(facts, lambda exchange: exchange is not ended)


@against(liveness.receipted_within_two_epochs)
def unserved(facts: Facts) -> Doctored:
    _, claim = min(liveness.receipt_waits(facts), key=lambda wait: wait[1].epoch)
    served = {id(answer.exchange) for answer in facts.receipts if answer.claim == claim}
    dropped = [e._replace(status=0) if id(e) in served else e for e in facts.record.exchanges]
    yield "a client never served", replace(facts.record, exchanges=dropped)


@against(liveness.receipts_resume_within_two_epochs)
def slow_receipts(facts: Facts) -> Doctored:
    _, start = first(liveness.resume_waits(facts))
    end = start + 2.1 * facts.genesis.length
    yield "a slow resume", keep(facts, lambda e: not start < e.answered < end)


@against(liveness.lost_disks_are_noticed_and_refilled)
def unnoticed(facts: Facts) -> Doctored:
    yield "never noticed", keep(facts, lambda exchange: exchange.route != "status")
    statuses = (e for e in facts.replies("status") if e.server != ANCHOR)
    status = first(e for e in statuses if e.body.get("state") == "recovering")
    yield "ready too soon", edit(facts, status, "state", lambda _: "ready")
    yield "never whole", rephase(facts, forgetful=[*facts.validators])


@against(liveness.rot_is_mended_in_passing)
def lasting_rot(facts: Facts) -> Doctored:
    yield "never mended", rephase(facts, rotten=[0])
    status = first(e for e in facts.replies("status") if facts.phase_at(e.asked).rotten)
    yield "forgetting over rot", edit(facts, status, "state", lambda _: "recovering")


@against(liveness.forkers_are_barred)
def unpunished(facts: Facts) -> Doctored:
    last = facts.anchored[max(facts.anchored)]
    yield "no bar", edit(facts, last, "batch.header.schedule.bars", lambda _: [])
    yield "an open lane", edit(facts, last, "batch.header.schedule.open.0.barred", lambda _: [])


@against(liveness.all_history_is_served)
def holes(facts: Facts) -> Doctored:
    yield (
        "no batch",
        keep(facts, lambda e: (e.route, e.server, e.subject) != ("batch", ANCHOR, [1])),
    )
    yield "no entries", keep(facts, lambda e: (e.route, e.subject) != ("entries", [1, 0]))


@against(liveness.no_process_ends_unasked)
def crashes(facts: Facts) -> Doctored:
    yield "a crash", replace(facts.record, exits=["validator-0 ended with status 101"])


@against(liveness.the_run_met_every_case)
def idle_runs(facts: Facts) -> Doctored:
    yield "no fates asked for", keep(facts, lambda exchange: exchange.route != "fate")


@against(pace.stragglers_set_no_pace)
def waiting_for_stragglers(facts: Facts) -> Doctored:
    phase, _ = first(pace.straggling(facts))
    yield "batches that wait", hold_up(facts, lambda e: phase.delay * (e.route == "stream"))
    yield "receipts that wait", hold_up(facts, lambda e: phase.delay * (e.route == "submit"))
    yield "nobody slow", hold_up(facts, lambda e: (e.asked - e.answered) * (e.server in phase.slow))


@against(pace.no_backlog_grows)
def backlogs(facts: Facts) -> Doctored:
    phase, end = first(pace.stretched(facts))

    def queue(exchange: Exchange) -> float:
        """As if each agreement took a fifth more than an epoch, and waited for the one before."""
        return max(0, exchange.answered - phase.done) / 5

    yield "one agreement at a time", hold_up(facts, queue)
    halfway = (phase.done + end) / 2
    yield "a stall", hold_up(facts, lambda e: (end - halfway) * (e.answered > halfway))
    batch = facts.anchored[facts.genesis.epoch_at(halfway)]
    yield "an epoch dropped", edit(facts, batch, "batch.header.digests", lambda _: [])
    yield "nothing stretched", hold_up(facts, lambda _: -facts.genesis.length * 2)


@against(pace.overload_is_shed)
def unshed(facts: Facts) -> Doctored:
    phase, end = first(pace.overloads(facts))
    page = first(facts.replies("metrics")).body
    unmoved = [e._replace(body=page) if e.route == "metrics" else e for e in facts.record.exchanges]
    yield "no refusals", replace(facts.record, exchanges=unmoved)
    yield (
        "no count from before",
        keep(facts, lambda e: e.route != "metrics" or e.asked > phase.done),
    )
    served = {id(a.exchange) for a in facts.receipts if phase.done < a.exchange.asked < end}
    yield "nobody served", keep(facts, lambda exchange: id(exchange) not in served)
    sent = first(a.exchange for a in facts.answers if a.exchange.asked > phase.done)
    yield "a client left hanging", swap(facts, sent, status=0, answered=sent.asked + 15)
    yield "unbounded memory", rephase(facts, peak_mb=pace.MEMORY_MB + 1)


@against(pace.overload_ends_with_the_load)
def lasting_overload(facts: Facts) -> Doctored:
    _, end = first(pace.overloads(facts))
    later = end + 2.1 * facts.genesis.length
    sent, busy = first(facts.receipts).exchange, {"code": "busy", "status": 503}
    yield "still busy", swap(facts, sent, asked=later, answered=later, status=503, body=busy)


@against(pace.busy_says_when_to_come_back)
def final_busy(facts: Facts) -> Doctored:
    sent, busy = first(facts.receipts).exchange, {"code": "busy", "status": 503}
    yield "no retry time", swap(facts, sent, status=503, body=busy)


@against(pace.rooms_fill_only_in_an_overload)
def idle_queue(facts: Facts) -> Doctored:
    page = b'tidemark_busy_total{reason="too_many_waiting"} 1\n'
    yield "a full room", swap(facts, first(facts.replies("metrics")), body=page.hex())


@against(pace.a_quorum_is_busy_only_in_an_overload)
def needless_busy(facts: Facts) -> Doctored:
    served = (answer.exchange for answer in facts.receipts)
    sent = first(exchange for exchange in served if not pace.was_closed(facts, exchange))
    busy = {"code": "busy", "status": 503}
    refused = [sent._replace(server=v, status=503, body=busy) for v in range(facts.genesis.quorum)]
    yield "a busy quorum", replace(facts.record, exchanges=facts.record.exchanges + refused)


def observing(facts: Facts, doctored: Record) -> Record:
    """The record in which the observers answered as they do in a doctored copy of their part."""
    return replace(facts.record, observed=[e for e in doctored.exchanges if e.server != ANCHOR])


@against(observers.observers_tell_the_truth)
def false_observers(facts: Facts) -> Doctored:
    part = observers.part_of(facts)
    read = first(e for e in part.replies("batch") if e.body["results"])
    yield "another batch", observing(facts, edit(part, read, "batch.header.previous", other))
    yield "a changed result", observing(facts, edit(part, read, "results.0.hash", other))
    fate = first(e for e in part.replies("fate") if e.body["fate"] != "absent")
    yield "a false absence", observing(facts, edit(part, fate, "fate", lambda _: "absent"))


@against(observers.missing_history_is_called_that)
def misnamed_holes(facts: Facts) -> Doctored:
    part = observers.part_of(facts)
    dropped = [e for e in part.record.exchanges if e.status == 410]
    read = first(e for e in reversed(dropped) if e.route == "binary")
    fate = first(e for e in reversed(dropped) if e.route == "fate")
    kept = first(e for e in reversed(part.replies("binary")) if e.server == BRIEF_OBSERVER)
    for what, doctored in {
        "not final": swap(part, read, status=404, body={"code": "not_final"}),
        "still pending": swap(part, fate, status=200, body={"fate": "pending", "proofs": []}),
        "dropped too soon": swap(part, kept, status=410, body=read.body),
    }.items():
        yield what, observing(facts, doctored)


@against(observers.observers_serve_all_they_keep)
def observed_holes(facts: Facts) -> Doctored:
    part = observers.part_of(facts)
    for server in (BRIEF_OBSERVER, FULL_OBSERVER):
        read = first(e for e in reversed(part.replies("binary")) if e.server == server)
        yield "a hole", observing(facts, swap(part, read, status=503, body={"code": "recovering"}))
    yield "never read", observing(facts, keep(part, lambda e: e.route != "binary"))


@against(amendments.the_new_era_takes_over)
def no_handover(facts: Facts) -> Doctored:
    handover = first(e for e in facts.anchored.values() if e.body["batch"]["header"]["handover"])
    yield "no handover", edit(facts, handover, "batch.header.handover", lambda _: None)
    yield (
        "no later receipt",
        keep(facts, lambda e: e.route != "submit" or e.asked < handover.answered),
    )


@against(amendments.a_key_is_replaced_at_one_epoch)
def overlapping_keys(facts: Facts) -> Doctored:
    for key, other_key in permutations([safety.OLD_KEY, safety.NEW_KEY]):
        sent = first(a.exchange for a in facts.receipts if a.exchange.subject["manner"] == key)
        yield (
            f"the {other_key} out of its time",
            swap(facts, sent, subject=sent.subject | {"manner": other_key}),
        )
        unsent = [
            e for e in facts.record.exchanges if e.route != "submit" or e.subject["manner"] != key
        ]
        yield f"the {key} never taken", replace(facts.record, exchanges=unsent)


@against(eras.reported_batches_stay_in_every_era)
def batches_lost_in_growth(facts: Facts) -> Doctored:
    read = first(e for e in reversed(facts.replies("binary")))
    yield "a lost batch", swap(facts, read, subject=[0], status=404, body={"code": "not_final"})
    yield "a step back", edit(facts, facts.replies("latest")[-1], "epoch", lambda _: 0)


@against(eras.refusals_are_truthful_in_every_era)
def false_refusals_in_growth(facts: Facts) -> Doctored:
    yield from DOCTORS[safety.refusals_are_truthful](facts)
    for manner, code in [
        ("insistent", "handed_over"),
        ("insistent", "not_assigned"),
        ("assigned at first", "not_assigned"),
    ]:
        sent = first(a.exchange for a in facts.receipts if a.exchange.subject["manner"] == manner)
        refusal = {"code": code, "status": eras.STATUSES[code]}
        yield f"a false {code}", swap(facts, sent, status=refusal["status"], body=refusal)


@against(eras.newcomers_and_new_disks_get_the_history)
def empty_newcomers(facts: Facts) -> Doctored:
    yield "never whole", rephase(facts, forgetful=[max(facts.validators)])


@against(eras.the_mesh_grew_and_was_replaced)
def no_growth(facts: Facts) -> Doctored:
    last = facts.anchored[eras.of_eras(facts).handovers[-1]["epoch"]]
    yield "a handover too few", edit(facts, last, "batch.header.handover", lambda _: None)
    yield "no later receipt", keep(facts, lambda e: e.route != "submit" or e.asked < last.answered)
    founder = "batch.header.handover.validators.0.name"
    yield "a founder who stays", edit(facts, last, founder, lambda _: "validator-0")


@against(eras.only_those_with_the_right_are_listed)
def trespassers(facts: Facts) -> Doctored:
    sent = first(a.exchange for a in reversed(facts.receipts))
    for manner in ("assigned at first", "revoked", "on a retired project"):
        yield (
            f"listed though {manner}",
            swap(facts, sent, subject=sent.subject | {"manner": manner}),
        )
    yield (
        "never refused",
        keep(
            facts, lambda e: e.route != "submit" or e.status < 400 and "refused" not in str(e.body)
        ),
    )


@against(eras.bad_amendments_get_clear_errors)
def unclear_errors(facts: Facts) -> Doctored:
    post = first(e for e in facts.record.exchanges if e.route == "amendment")
    yield "one taken", swap(facts, post, status=200, body={})
    yield "another code", edit(facts, post, "code", lambda _: "malformed")
    yield "none posted", keep(facts, lambda exchange: exchange.route != "amendment")


@against(eras.bad_amendments_change_nothing)
def bad_amendments_applied(facts: Facts) -> Doctored:
    post = first(e for e in facts.record.exchanges if e.route == "amendment")
    last, editions = facts.anchored[max(facts.anchored)], "batch.header.schedule.open.-1.editions"
    yield "applied", edit(facts, last, f"{editions}.committee.hash", lambda _: post.subject["hash"])
    yield "one too many", edit(facts, last, f"{editions}.registry.number", lambda n: n + 1)


@against(eras.the_audit_finds_nothing)
def failed_audits(facts: Facts) -> Doctored:
    yield "a finding", replace(facts.record, audit={"status": 1, "report": "receipt_not_honoured"})


@against(eras.the_growth_met_every_case)
def idle_growth(facts: Facts) -> Doctored:
    return DOCTORS[liveness.the_run_met_every_case](facts)


def replaced_line(facts: Facts) -> Exchange:
    """A replaced batch, in the stream of the validator that slept through the rescue."""
    shown = (each.exchange for each in replaced.of_rescue(facts).replaced)
    return first(e for e in shown if e.route == "stream" and e.server == rescue.SLEEPER)


@against(replaced.the_rescue_keeps_what_it_can)
def wasteful_rescues(facts: Facts) -> Doctored:
    yield "a signer's batch replaced", swap(facts, replaced_line(facts), server=rescue.SURVIVOR)
    last = facts.anchored[replaced.of_rescue(facts).first - 1]
    yield "another last batch", edit(facts, last, "batch.header.previous", other)


@against(replaced.replaced_batches_were_final)
def unsound_replaced_batches(facts: Facts) -> Doctored:
    old = replaced_line(facts)
    yield "a wrong label", edit(facts, old, "hash", other)
    new = facts.anchored[max(facts.anchored)].body["batch"]
    yield "both histories in a reply", swap(facts, old, body=old.body | {"batches": [new]})
    early = [p._replace(done=0) if p.what == rescue.LOSS else p for p in facts.record.phases]
    yield "a batch with too few disks", replace(facts.record, phases=early)


@against(replaced.replaced_batches_are_dropped)
def lingering_batches(facts: Facts) -> Doctored:
    old, first_epoch = replaced_line(facts), replaced.of_rescue(facts).first
    yield "shown to the end", swap(facts, old, answered=facts.end)
    asleep = replaced.of_rescue(facts).changes[rescue.GATHERED].done
    yield "shown on waking", swap(facts, old, asked=asleep, answered=asleep)
    new = first(s.exchange for s in facts.sightings if s.epoch >= first_epoch)
    yield "shown after a later one", swap(facts, new, server=old.server, answered=old.answered - 1)


@against(replaced.receipts_are_honoured_if_they_survive)
def lost_survivors(facts: Facts) -> Doctored:
    yield from DOCTORS[safety.receipts_are_honoured](facts)
    for what, answers in {
        "the survivor's parcel dropped": replaced.kept_by_the_survivor(replaced.of_rescue(facts)),
        "an entry dropped after the rescue": reversed(facts.receipts),
    }.items():
        # A claim that is listed on both sides of the rescue would still be honoured.
        answer = first(each for each in answers if len(facts.listings[each.claim]) == 1)
        epoch, claim = facts.listings[answer.claim][-1][0], answer.claim._asdict()
        page = first(e for e in facts.replies("entries") if e.subject[0] == epoch)
        others = [each for each in page.body["entries"] if each["claim"] != claim]
        yield what, swap(facts, page, body=page.body | {"entries": others})


@against(replaced.only_replaced_or_old_batches_go)
def batches_deleted_too_soon(facts: Facts) -> Doctored:
    gone = {"status": 410, "body": {"code": "not_kept"}}
    reads = facts.replies("binary")
    fresh = first(e for e in reversed(reads) if e.server == rescue.SLEEPER)
    yield "a new batch deleted", swap(facts, fresh, subject=[fresh.subject[0] - 2], **gone)
    unfetched = {"status": 503, "body": {"code": "recovering"}}
    yield "a new batch unfetched", swap(facts, fresh, subject=[fresh.subject[0] - 2], **unfetched)
    old = first(e for e in reads if e.server == rescue.SURVIVOR)
    yield "deleted where all is kept", swap(facts, old, **gone)


@against(replaced.all_that_is_kept_is_served)
def holes_after_a_rescue(facts: Facts) -> Doctored:
    yield from DOCTORS[liveness.all_history_is_served](facts)
    yield "an empty observer", keep(facts, lambda exchange: exchange.server != FULL_OBSERVER)


@against(replaced.the_rescue_met_every_case)
def harmless_rescues(facts: Facts) -> Doctored:
    yield "nothing replaced", keep(facts, lambda e: e.server != rescue.SLEEPER)
    yield "nothing deleted", keep(facts, lambda e: e.status != 410)
