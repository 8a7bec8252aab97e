"""How a record of `--rescue` is judged: by the usual checks, less only what a rescue is said to risk.

The replies that show a replaced batch are set aside, and have checks of their own.
"""

from collections.abc import Iterator
from copy import copy, deepcopy
from dataclasses import replace
from functools import cached_property
from math import inf

import eras
import liveness
import safety
import timeliness
from facts import Answer, Facts, Sighting, flaw_in
from observers import KEEP_EPOCHS
from operators import members
from proofs import batch_hash
from record import ANCHOR, Exchange, Phase, Record, name
from rescue import GATHERED, KEEP_FEW, LOSS, OBSERVERS, RESCUE, SIGNERS, SLEEPER, SURVIVOR
from safety import Evidence


class RescueFacts(eras.EraFacts):
    def __init__(self, record: Record) -> None:
        super().__init__(record)
        self.unrescued = Facts(record)  # as a reader sees it who has not heard of the rescue
        self.changes = {phase.what: phase for phase in record.phases}
        self.rescue = super().replies("handovers")[0].body[-1]
        self.first = self.rescue["rescue"]["last"]["epoch"] + 1
        # A rescue that fails leaves every later batch unsigned, which is then reported.
        self.genesis = deepcopy(self.genesis)
        flaw_in(self.genesis.rescue, self.rescue)
        self.committees.append(self.committees[-1])

    @cached_property
    def anchored(self) -> dict[int, Exchange]:
        return {e.body["epoch"]: e for e in super().replies("stream") if e.server == ANCHOR}

    @cached_property
    def replaced(self) -> list[Sighting]:
        """Each sighting of a batch that verifies only without the rescue."""
        late = (each for each in self.unrescued.sightings if each.epoch >= self.first)
        return [each for each in late if not flaw_in(self.unrescued.genesis.final, each.batch)]

    @cached_property
    def outdated(self) -> dict[int, Exchange]:
        """The replies that show or name a replaced batch, by their `id`."""
        hashes = {batch_hash(each.batch["header"]) for each in self.replaced}
        hashes -= {line.body["hash"] for line in self.anchored.values()}
        statuses = super().replies("status")
        naming = [e for e in statuses if hashes & {r["hash"] for r in e.body.get("recent", [])}]
        return {id(e): e for e in [*naming, *(each.exchange for each in self.replaced)]}

    @cached_property
    def sightings(self) -> list[Sighting]:
        return [each for each in self.unrescued.sightings if id(each.exchange) not in self.outdated]

    def replies(self, *routes: str) -> list[Exchange]:
        return [e for e in super().replies(*routes) if id(e) not in self.outdated]

    def is_from_before(self, exchange: Exchange) -> bool:
        """Whether it was asked before the rescue, or of a server that had yet to hear of it."""
        return exchange.asked < self.changes[RESCUE].begun or id(exchange) in self.outdated

    def answer(self, exchange: Exchange, position: int) -> Answer:
        if self.is_from_before(exchange):
            return self.unrescued.answer(exchange, position)
        return super().answer(exchange, position)

    def is_stopped(self, phase: Phase) -> bool:
        return self.changes[LOSS].begun <= phase.begun <= self.changes[RESCUE].begun

    def cut_off(self, phase: Phase, server: int) -> bool:
        return server not in phase.silent and self.is_stopped(phase)

    def has_quorum(self, phase: Phase) -> bool:
        """Those who signed vote at once, whatever became of their disks."""
        if phase.begun >= self.changes[GATHERED].begun:
            phase = phase._replace(forgetful=[v for v in phase.forgetful if v not in SIGNERS])
        return super().has_quorum(phase)

    def is_too_old_to_keep(
        self, reply: Exchange, says: tuple[int, str] = (410, "not_kept")
    ) -> bool:
        """Whether a server that keeps few batches refuses one that is old enough, in these words."""
        return (
            reply.route in ("batch", "binary", "result")
            and reply.status == says[0]
            and reply.body["code"] == says[1]
            and reply.server in KEEP_FEW
            and reply.subject[0] + KEEP_EPOCHS < self.genesis.epoch_at(reply.answered)
        )


def of_rescue(facts: Facts) -> RescueFacts:
    assert isinstance(facts, RescueFacts)
    return facts


def kept_by_the_survivor(facts: RescueFacts) -> Iterator[Answer]:
    """The receipts for epochs past the log's end, whose parcels the one good signer had stored."""
    place = members(facts.handovers[-1]["handover"]).index(SURVIVOR)
    for answer in facts.receipts:
        signers = answer.receipt.get("parcel", {}).get("acks", {}).get("signers", [])
        if is_at_risk(facts, answer) and place in signers:
            yield answer


def is_at_risk(facts: RescueFacts, answer: Answer) -> bool:
    return facts.is_from_before(answer.exchange) and (answer.deadline or 0) >= facts.first


def the_rescue_keeps_what_it_can(facts: Facts) -> Evidence:
    """It goes on from the log's last batch, and replaces none that the log or a signer's disk held."""
    facts = of_rescue(facts)
    if facts.rescue["rescue"]["last"] != facts.header(facts.first - 1):
        yield f"the rescue's last header is not the log's, of epoch {facts.first - 1}"
    for exchange, _, epoch in facts.replaced:
        if exchange.server in (ANCHOR, SURVIVOR):
            yield f"{exchange} had epoch {epoch}, and yet it was replaced"


def replaced_batches_were_final(facts: Facts) -> Evidence:
    """They are one history, which goes on from the log's, and no reply mixes it with the new one."""
    facts = of_rescue(facts)
    common = [line for epoch, line in facts.anchored.items() if epoch < facts.first]
    old = Facts(replace(facts.record, exchanges=[*common, *facts.outdated.values()]))
    for check in [
        safety.one_batch_an_epoch,
        safety.batches_are_signed,
        safety.contents_match_headers,
        safety.fates_are_true,
        safety.outcomes_are_proved,
    ]:
        yield from check(old)
    for exchange, _, epoch in facts.replaced:
        if facts.genesis.cutoff(epoch) > facts.changes[LOSS].done:
            yield f"{exchange} had epoch {epoch}, which ended after the disks were lost"


def replaced_batches_are_dropped(facts: Facts) -> Evidence:
    """None is shown by a server that has shown a later one, or has run for two epochs since.

    One that slept through the rescue has heard nobody for too long to show any, even at first. Only
    its streams may still deliver lines that were under way.
    """
    facts = of_rescue(facts)
    later = [phase for phase in facts.record.phases if phase.begun >= facts.changes[RESCUE].begun]
    for server in {exchange.server for exchange in facts.outdated.values()}:
        awake = next((phase.done for phase in later if server not in phase.silent), inf)
        rescued = (s.exchange for s in facts.sightings if s.epoch >= facts.first)
        shown = [exchange.answered for exchange in rescued if exchange.server == server]
        knows = min([awake + liveness.RESUME_BOUND * facts.genesis.length, *shown])
        for exchange in facts.outdated.values():
            # A stream is asked once, and answers for as long as it lasts.
            moment = exchange.answered if exchange.route == "stream" else exchange.asked
            if exchange.server == server and moment > knows:
                yield f"{exchange} showed a replaced batch, {moment - knows:.2f} s too late"
    asleep = set(facts.changes[LOSS].silent) & set(facts.changes[GATHERED].silent)
    for exchange in facts.outdated.values():
        if exchange.server in asleep and exchange.asked > facts.changes[LOSS].done:
            yield f"{exchange} showed a replaced batch as it woke"


def receipts_are_honoured_if_they_survive(facts: Facts) -> Evidence:
    facts = of_rescue(facts)
    binding = copy(facts)
    binding.receipts = [answer for answer in facts.receipts if not is_at_risk(facts, answer)]
    binding.receipts += kept_by_the_survivor(facts)
    return safety.receipts_are_honoured(binding)


def only_replaced_or_old_batches_go(facts: Facts) -> Evidence:
    """Just after a start, a server does not know whether the anchor log needs an old batch back."""
    facts = of_rescue(facts)
    since_rescue = facts.changes[RESCUE].begun

    def may_be_gone(reply: Exchange) -> bool:
        is_unfetched = facts.is_too_old_to_keep(reply, (503, "recovering"))
        return facts.is_too_old_to_keep(reply) or (is_unfetched and reply.answered > since_rescue)

    kept = [e for e in facts.record.exchanges if not may_be_gone(e)]
    rest = copy(facts)
    rest.record = replace(facts.record, exchanges=kept)
    return safety.reported_batches_stay(rest)


def all_that_is_kept_is_served(facts: Facts) -> Evidence:
    """In the end, each server gives every anchored batch, unless it is too old to be kept there."""
    facts, last = of_rescue(facts), facts.record.phases[-1]
    reads = [e for e in facts.record.exchanges if e.route in ("batch", "binary")]
    reads = [e for e in reads if e.asked > last.done]
    served = {
        (e.server, *e.subject) for e in reads if e.status == 200 or facts.is_too_old_to_keep(e)
    }
    for epoch in (e for e, line in facts.anchored.items() if line.answered < last.begun):
        for server in [ANCHOR, *OBSERVERS, *facts.last_committee()]:
            if (server, epoch) not in served:
                yield f"{name(server)} did not serve epoch {epoch}"
        if epoch not in facts.entries:
            yield f"the entries of epoch {epoch} could not be read"


def the_rescue_met_every_case(facts: Facts) -> Evidence:
    """Checks that had nothing to judge would pass for nothing."""
    facts = of_rescue(facts)
    holders = {exchange.server for exchange, _, _ in facts.replaced}
    surplus = facts.anchored[facts.first - 1].answered > facts.changes[RESCUE].begun
    at_risk = [answer for answer in facts.receipts if is_at_risk(facts, answer)]
    cases = {
        "replaced batches at the sleeper and the observers": holders >= {SLEEPER, *OBSERVERS},
        "a batch that signing anchored": surplus,
        "a receipt that the survivor kept": any(kept_by_the_survivor(facts)),
        "a receipt that was lost": any(answer.claim not in facts.listings for answer in at_risk),
        "a batch that was deleted": any(map(facts.is_too_old_to_keep, facts.record.exchanges)),
    }
    return (f"never seen: {case}" for case, seen in cases.items() if not seen)


LEFT_OUT = [
    safety.reported_batches_stay,
    safety.barred_lanes_carry_nothing,
    safety.receipts_are_honoured,
    safety.only_liars_are_accused,
]
CHECKS = [
    *(check for check in safety.CHECKS if check not in LEFT_OUT),
    *timeliness.CHECKS,
    liveness.refused_within_two_seconds,
    liveness.anchored_within_two_epochs,
    liveness.receipted_within_two_epochs,
    liveness.receipts_resume_within_two_epochs,
    liveness.no_process_ends_unasked,
    eras.newcomers_and_new_disks_get_the_history,
    the_rescue_keeps_what_it_can,
    replaced_batches_were_final,
    replaced_batches_are_dropped,
    receipts_are_honoured_if_they_survive,
    only_replaced_or_old_batches_go,
    all_that_is_kept_is_served,
    the_rescue_met_every_case,
]
