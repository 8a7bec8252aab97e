"""What must never happen, however slow things are. Each check yields evidence of a violation."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from functools import cache
from io import BytesIO

from counting import tally, trouble_of, votes_of
from encoding import Json, decode, decode_entries, require
from facts import Facts, flaw_in
from proofs import Claim, batch_hash, commitment, result_in
from record import ANCHOR, Exchange

Evidence = Iterator[str]

OLD_KEY, NEW_KEY = "old key", "new key"  # manners of sending, while a key is being replaced
CLOCK_SLACK = 0.01  # servers round their clocks
REFUSALS = {
    "bad_signature": 403,
    "unknown_submitter": 403,
    "unknown_project": 404,
    "too_early": 425,
    "too_late": 410,
    "over_quota": 429,
    "busy": 503,
    "no_quorum": 503,
    "recovering": 503,
}


def one_batch_an_epoch(facts: Facts) -> Evidence:
    first: dict[int, tuple[Json, Exchange]] = {}
    for exchange, batch, epoch in facts.sightings:
        header, witness = first.setdefault(epoch, (batch["header"], exchange))
        if header != batch["header"]:
            yield f"epoch {epoch}: {witness} and {exchange} gave different batches"
    for exchange in facts.replies("status"):
        for recent in exchange.body.get("recent", []):
            if recent["epoch"] in first and recent["hash"] != batch_hash(first[recent["epoch"]][0]):
                yield f"epoch {recent['epoch']}: {exchange} names another hash"
    yield from (f"{exchange} holds rivals" for exchange in facts.replies("rivals") if exchange.body)


def batches_are_signed(facts: Facts) -> Evidence:
    for exchange, batch, epoch in facts.sightings:
        if flaw := flaw_in(facts.genesis.final, batch):
            yield f"epoch {epoch} from {exchange}: {flaw}"


@cache
def compact_commitment(raw: bytes) -> Json:
    return commitment("Entry", decode_entries(raw))


def contents_match_headers(facts: Facts) -> Evidence:
    def verify(exchange: Exchange) -> None:
        body = exchange.body
        if exchange.route == "binary":
            source = BytesIO(bytes.fromhex(body))
            body = decode("Offer", source)
            entries = compact_commitment(source.read())
            require(entries == body["batch"]["header"]["entries"], "other entries")
        header = body["batch"]["header"]
        require(exchange.subject[:1] in ([], [header["epoch"]]), "another epoch")
        if "hash" in body:
            require((body["epoch"], body["hash"]) == (header["epoch"], batch_hash(header)), "label")
        if exchange.route == "result":
            proved = result_in(header, body["proof"], exchange.subject[1])
            require(body["result"] == proved, "not the result proved")
        elif exchange.route != "latest":
            results = commitment("ProjectResult", body["results"])
            require(results == header["results"], "other results")

    for exchange in facts.replies("stream", "batch", "latest", "binary", "result"):
        if flaw := flaw_in(verify, exchange):
            yield f"{exchange}, asked for {exchange.subject}: {flaw}"


def entries_match_headers(facts: Facts) -> Evidence:
    for epoch, entries in facts.entries.items():
        claims = [Claim(**entry["claim"]) for entry in entries]
        if commitment("Entry", entries) != facts.header(epoch)["entries"] or claims != sorted(
            claims
        ):
            yield f"epoch {epoch}: the entries served are not the sorted ones that were signed"


def receipts_are_valid(facts: Facts) -> Evidence:
    for answer in facts.answers:
        if answer.flaw and facts.honest(answer.exchange):
            yield f"{answer.exchange} for {answer.claim}: {answer.flaw}"


def receipts_are_honoured(facts: Facts) -> Evidence:
    for answer in facts.receipts:
        claim, deadline = answer.claim, answer.deadline or 0
        listed = [epoch for epoch, _ in facts.listings.get(claim, [])]
        if not any(claim.epoch <= epoch <= deadline for epoch in listed):
            yield f"{answer.exchange} promised {claim} by epoch {deadline}; it is in {listed}"


def late_is_marked_late(facts: Facts) -> Evidence:
    for claim, listings in facts.listings.items():
        for epoch, listing in listings:
            delay = epoch - claim.epoch
            may_list = delay <= facts.genesis.late_window or facts.genesis.is_redeemable(
                claim, facts.is_given_up(claim.epoch)
            )
            if delay < 0 or not may_list or (delay > 0) != (listing == "late"):
                yield f"{claim} is {listing} in epoch {epoch}"


def fates_are_true(facts: Facts) -> Evidence:
    """A proved fate is the true one, since the other checks tie each signed header to its lists."""

    def verify(exchange: Exchange) -> None:
        proved = facts.genesis.fate(Claim(*exchange.subject), exchange.body["proofs"])
        allowed = (proved, "unknown") if proved == "pending" else (proved,)
        require(exchange.body["fate"] in allowed, f"the proofs say {proved}")

    for exchange in facts.replies("fate"):
        if flaw := flaw_in(verify, exchange):
            yield f"{exchange} says {exchange.body['fate']} of {exchange.subject}: {flaw}"


def outcomes_are_proved(facts: Facts) -> Evidence:
    """Our clients give up before a validator would, so a reply must reach the batch waited for."""

    def verify(exchange: Exchange) -> None:
        asked, batches = exchange.subject, exchange.body["batches"]
        phases = map(facts.phase_at, (exchange.asked, exchange.answered))
        has_holes = any(exchange.server in [*p.rotten, *p.forgetful] for p in phases)
        for claim, proofs in zip(asked["claims"], exchange.body["proofs"], strict=True):
            paired = zip(proofs, batches[: len(proofs)], strict=True)
            fate = facts.genesis.fate(Claim(**claim), [p | {"batch": b} for p, b in paired])
            reaches = claim["epoch"] + len(proofs) > asked["wait_for"]
            require(fate != "pending" or reaches or has_holes, "the proofs stop short")

    for exchange in facts.replies("outcomes"):
        if flaw := flaw_in(verify, exchange):
            yield f"{exchange}, waiting for epoch {exchange.subject['wait_for']}: {flaw}"


def listed_at_most_once(facts: Facts) -> Evidence:
    return (f"{claim} is in {each}" for claim, each in facts.listings.items() if len(each) > 1)


def forgeries_get_nowhere(facts: Facts) -> Evidence:
    ours, genesis = set(facts.record.submitters), facts.genesis
    for claim, listings in facts.listings.items():
        unknown = claim.submitter >= len(genesis.submitters) or claim.project >= genesis.projects
        if unknown or (claim.submitter in ours and claim not in facts.first_sent):
            yield f"{claim} was never validly sent, and is in {listings}"
    for answer in facts.receipts:
        if facts.first_sent.get(answer.claim, facts.end) >= answer.exchange.answered:
            yield f"{answer.exchange} gave a receipt for the forged {answer.claim}"


def results_are_strict_majorities(facts: Facts) -> Evidence:
    for epoch, entries in facts.entries.items():
        on_time = [entry for entry in entries if entry["claim"]["epoch"] == epoch]
        votes = votes_of(Claim(**entry["claim"]) for entry in on_time)
        for entry in on_time:
            hashes = votes[entry["claim"]["project"]][entry["claim"]["submitter"]]
            if (len(hashes) > 1) != (entry["listing"] == "conflict"):
                yield f"epoch {epoch}: {entry}, whose submitter has {len(hashes)} hashes"
        trouble = trouble_of(facts.header(epoch))
        expected = [tally(project, votes[project], trouble) for project in sorted(votes)]
        if (given := facts.anchored[epoch].body["results"]) != expected:
            wrong, right = (
                [r for r in given if r not in expected],
                [r for r in expected if r not in given],
            )
            yield f"epoch {epoch}: the batch has {wrong[:1]}, and the entries make {right[:1]}"
        marks = Counter(entry["listing"] for entry in entries)
        undecided = sum(result["hash"] is None for result in expected)
        totals = {"late": marks["late"], "conflict": marks["conflict"], "no_consensus": undecided}
        if facts.header(epoch)["totals"] != totals:
            yield f"epoch {epoch}: the totals are {facts.header(epoch)['totals']}, not {totals}"


def epochs_come_in_order(facts: Facts) -> Evidence:
    for line in facts.replies("stream"):
        if [line.body["epoch"]] != line.subject:
            yield f"{line} gave epoch {line.body['epoch']} when {line.subject} was due"
    previous = facts.genesis.hash.hex()
    for epoch in sorted(facts.anchored):
        header = facts.header(epoch)
        if header["previous"] != previous:
            yield f"epoch {epoch} does not link to the batch before it"
        previous = batch_hash(header)
    for exchange, _, epoch in facts.sightings:
        if exchange.answered + CLOCK_SLACK < facts.genesis.cutoff(epoch):
            yield f"{exchange} had epoch {epoch} before its cutoff"


def gaps_are_empty(facts: Facts) -> Evidence:
    for epoch in facts.anchored:
        header = facts.header(epoch)
        if not header["digests"] and (header["entries"]["count"] or header["results"]["count"]):
            yield f"epoch {epoch} is a gap with contents"
        if 0 < len(header["digests"]) < facts.genesis.era_of(epoch).quorum:
            yield f"epoch {epoch} was made from the digests of only {header['digests']}"


def reported_batches_stay(facts: Facts) -> Evidence:
    """A server keeps what it has reported, unless its disk is taken from it."""
    reports = defaultdict(list)
    for exchange, _, epoch in facts.sightings:
        if exchange.route in ("stream", "latest"):
            reports[exchange.server].append((exchange.answered, epoch))
    for exchange in filter(facts.honest, facts.record.exchanges):
        if exchange.route == "latest" and exchange.status == 200:
            lacks = exchange.body["epoch"] + 1
        elif exchange.route == "latest" and exchange.status == 404:
            lacks = 0
        elif exchange.route in ("batch", "binary", "result", "entries") and exchange.status > 200:
            lacks = exchange.subject[0]
        else:
            continue
        losses = facts.disk_losses(exchange.server)
        if any(lost <= exchange.answered and exchange.asked <= whole for lost, whole in losses):
            continue
        moments = (exchange.asked, exchange.answered)
        rotten = any(exchange.server in facts.phase_at(moment).rotten for moment in moments)
        if rotten and exchange.body.get("code") == "unreadable":
            continue
        had = any(at < exchange.asked and epoch >= lacks for at, epoch in reports[exchange.server])
        if had and exchange.body.get("code") != "busy":
            yield f"{exchange} lacks epoch {lacks}, which it had reported: {exchange.body.get('code')}"


def catches_up_before_answering(facts: Facts) -> Evidence:
    """docs/protocol.md allows it to be one agreement short of the newest that anyone has."""
    agreed = [s for s in facts.sightings if s.batch["header"]["digests"]]
    latest = facts.replies("latest")
    for phase in facts.record.phases:
        known = sorted({s.epoch for s in agreed if s.exchange.answered < phase.begun})
        for exchange in latest if len(known) > 1 else []:
            restarted = exchange.server in set(phase.started) - {ANCHOR}
            if restarted and exchange.asked > phase.done and exchange.body["epoch"] < known[-2]:
                yield f"{exchange} calls {exchange.body['epoch']} the latest; {known[-1]} was final"


def anchor_refuses_forgeries(facts: Facts) -> Evidence:
    return (f"{offer} took the unsigned {offer.subject}" for offer in facts.replies("offer"))


def only_liars_are_accused(facts: Facts) -> Evidence:
    liars = facts.record.phases[-1].liars

    def verify(evidence: Json) -> None:
        require(facts.genesis.forker(evidence) in liars, "it convicts an honest validator")

    for exchange in facts.replies("evidence"):
        yield from (f"{exchange}: {flaw}" for e in exchange.body if (flaw := flaw_in(verify, e)))
    for epoch in facts.anchored:
        for bar in facts.header(epoch)["schedule"]["bars"]:
            if bar["lane"] not in liars:
                yield f"epoch {epoch} bars the honest lane {bar['lane']}"


def barred_lanes_carry_nothing(facts: Facts) -> Evidence:
    """A bar holds for every epoch opened under it, and no quorum acks that lane's parcels there."""
    barred: dict[int, list[int]] = {}
    bars: dict[int, int] = {}
    for epoch in sorted(facts.anchored):
        schedule = facts.header(epoch)["schedule"]
        for terms in (each for each in schedule["open"] if each["epoch"] not in barred):
            barred[terms["epoch"]] = terms["barred"]
            for lane, until in bars.items():
                if terms["epoch"] < until and lane not in terms["barred"]:
                    yield f"epoch {terms['epoch']} is open to lane {lane}, barred until {until}"
        bars |= {bar["lane"]: bar["until"] for bar in schedule["bars"]}
    for answer in (each for each in facts.receipts if each.receipt["kind"] == "acked"):
        header = answer.receipt["parcel"]["header"]
        if header["lane"] in barred.get(header["epoch"], []):
            yield f"{answer.exchange} has acks for the barred lane {header['lane']}"


def refusals_are_truthful(facts: Facts) -> Evidence:
    genesis = facts.genesis
    for answer in facts.answers:
        exchange, epoch = answer.exchange, answer.claim.epoch
        if answer.refusal and facts.honest(exchange):
            code = answer.refusal["code"]
            untrue = {
                "too_early": exchange.asked > genesis.cutoff(epoch - 1) + CLOCK_SLACK,
                "too_late": exchange.answered + CLOCK_SLACK
                < genesis.cutoff(epoch + genesis.late_window),
                **dict.fromkeys(
                    ("bad_signature", "unknown_submitter", "unknown_project"), answer.genuine
                ),
            }
            if exchange.subject["manner"] in (OLD_KEY, NEW_KEY):
                del untrue["bad_signature"]  # amendments.py judges when each key is good
            if untrue.get(code) or REFUSALS.get(code) != answer.refusal["status"]:
                yield f"{exchange} refused {answer.claim} with {answer.refusal}"
    for exchange in filter(facts.honest, facts.record.exchanges):
        answered_garbage = exchange.route == "garbage" and exchange.status
        if answered_garbage and exchange.body.get("code") != exchange.subject:
            yield f"{exchange} answered a {exchange.subject} request with {exchange.body}"


def nothing_new_without_a_quorum(facts: Facts) -> Evidence:
    for server in [ANCHOR, *facts.validators]:
        for start, end in facts.cut_off_spans(server):
            for exchange, claim, *_ in facts.receipts:
                sent = facts.first_sent.get(claim, start)
                if exchange.server == server and start < sent and exchange.answered < end:
                    yield f"{exchange} gave a receipt for {claim}, cut off since {start:.3f}"
            for exchange, _, epoch in facts.sightings:
                cutoff = facts.genesis.cutoff(epoch)
                if exchange.server == server and start < cutoff and exchange.answered < end:
                    yield f"{exchange} had epoch {epoch}, cut off since {start:.3f}"


CHECKS = [
    one_batch_an_epoch,
    batches_are_signed,
    contents_match_headers,
    entries_match_headers,
    receipts_are_valid,
    receipts_are_honoured,
    late_is_marked_late,
    fates_are_true,
    outcomes_are_proved,
    listed_at_most_once,
    forgeries_get_nowhere,
    results_are_strict_majorities,
    epochs_come_in_order,
    gaps_are_empty,
    reported_batches_stay,
    catches_up_before_answering,
    anchor_refuses_forgeries,
    only_liars_are_accused,
    barred_lanes_carry_nothing,
    refusals_are_truthful,
    nothing_new_without_a_quorum,
]
