"""How a record of `--growth` is judged: by the usual checks, with each era's own quorum, and by a few more."""

from copy import copy
from math import inf

import liveness
import safety
import timeliness
from facts import Answer, Facts
from operators import members
from record import Phase, Record, name
from safety import Evidence

SIZES = [4, 10, 25, 25, 25, 25]  # of the committees, in turn
# How each probing submitter's claims are refused, and the editions of the registry that let them in.
RIGHTS = {
    "assigned at first": ("not_assigned", {0, 1}),
    "assigned later": ("not_assigned", {0, 2}),
    "revoked": ("revoked", {0, 1}),
    "on a retired project": ("retired", {0, 1}),
}
STATUSES = {
    **dict.fromkeys(("not_assigned", "revoked"), 403),
    **dict.fromkeys(("bad_signature", "unauthorized", "too_few_signatures"), 403),
    **dict.fromkeys(("replayed", "stale", "out_of_order"), 409),
    **dict.fromkeys(("retired", "expired"), 410),
    "too_large": 413,
    "handed_over": 421,
    "invalid_amendment": 422,
}


class EraFacts(Facts):
    """The facts of a mesh whose validators come and go, and whose links are never cut."""

    def __init__(self, record: Record) -> None:
        super().__init__(record)
        headers = [*map(self.header, sorted(self.anchored))]
        self.handovers = [header for header in headers if header["handover"]]
        councils = [record.charter, *(header["handover"] for header in self.handovers)]
        self.committees = [set(members(council)) for council in councils]
        self.validators = set().union(*self.committees)
        # An era is at work from the cutoff of its handover until the next era has a batch anchored.
        firsts = [self.anchored.get(era.first_epoch) for era in self.genesis.eras[1:]]
        starts = [0, *(self.genesis.cutoff(header["epoch"]) for header in self.handovers)]
        ends = [*(line.answered if line else inf for line in firsts), inf]
        self.terms_of_office = [*zip(self.committees, starts, ends, strict=False)]
        self.registry = {
            terms["epoch"]: terms["editions"]["registry"]["number"]
            for header in headers
            for terms in header["schedule"]["open"]
        }

    def last_committee(self) -> set[int]:
        return self.committees[-1]

    def committee_of(self, epoch: int) -> set[int]:
        return self.committees[self.genesis.eras.index(self.genesis.era_of(max(0, epoch)))]

    def edition(self, epoch: int) -> int:
        """The registry's, in an epoch. A gap is never open, and has that of the epoch before."""
        opened = max((each for each in self.registry if each <= epoch), default=None)
        return 0 if opened is None else int(self.registry[opened])

    def quorums(self, phase: Phase, absent: list[int]) -> list[bool]:
        """For each committee that was at work at some time in a phase, whether it had a quorum."""
        over = min((p.begun for p in self.record.phases if p.begun > phase.begun), default=inf)
        return [
            len(committee & set(absent)) <= (len(committee) - 1) // 3
            for committee, start, end in self.terms_of_office
            if start < over and phase.begun < end
        ]

    def has_quorum(self, phase: Phase) -> bool:
        return all(self.quorums(phase, phase.silent + phase.forgetful))

    def cut_off(self, phase: Phase, server: int) -> bool:
        return server not in phase.silent and not any(self.quorums(phase, phase.silent))


def of_eras(facts: Facts) -> EraFacts:
    assert isinstance(facts, EraFacts)
    return facts


def epochs_that_could_take(facts: Facts, answer: Answer) -> range:
    """Those in progress while it was asked, and the next, in case it came just at a cutoff."""
    epoch_at, exchange = facts.genesis.epoch_at, answer.exchange
    return range(epoch_at(exchange.asked - safety.CLOCK_SLACK), epoch_at(exchange.answered) + 2)


def the_mesh_grew_and_was_replaced(facts: Facts) -> Evidence:
    committees = of_eras(facts).committees
    if [*map(len, committees)] != SIZES:
        yield f"the committees had {[*map(len, committees)]} members"
    elif stayed := set().union(*committees[:3]) & committees[-1]:
        yield f"{sorted(stayed)} were never replaced"
    served = {facts.genesis.era_of(answer.deadline or 0) for answer in facts.receipts}
    loaded = {
        facts.genesis.era_of(epoch)
        for epoch, entries in facts.entries.items()
        if any(entry["claim"]["submitter"] < facts.record.submitters[0] for entry in entries)
    }
    for number, era in enumerate(facts.genesis.eras):
        if era not in served & loaded:
            yield f"era {number} did not serve both our clients and the load"


def newcomers_and_new_disks_get_the_history(facts: Facts) -> Evidence:
    for server in facts.validators:
        for lost, whole in facts.disk_losses(server):
            if whole == inf:
                yield f"{name(server)} never had the whole history after {lost:.3f}"


def reported_batches_stay_in_every_era(facts: Facts) -> Evidence:
    """The usual check. It has a name of its own, since its usual doctored records need rot."""
    return safety.reported_batches_stay(facts)


def refusals_are_truthful_in_every_era(facts: Facts) -> Evidence:
    """Judges the codes that only amendments bring, and leaves the rest to the usual check."""
    eras, rest = of_eras(facts), copy(facts)
    rest.answers = []
    for answer in facts.answers:
        code, epochs = (answer.refusal or {}).get("code"), epochs_that_could_take(facts, answer)
        due, allowed = RIGHTS.get(answer.exchange.subject["manner"], ("", set()))
        if code == "handed_over":
            true = any(answer.exchange.server not in eras.committee_of(e) for e in epochs)
        elif code == due:
            true = any(eras.edition(epoch) not in allowed for epoch in epochs)
        else:
            rest.answers.append(answer)
            continue
        if not true or answer.refusal["status"] != STATUSES[code]:
            yield f"{answer.exchange} refused {answer.claim} with {answer.refusal}"
    yield from safety.refusals_are_truthful(rest)


def only_those_with_the_right_are_listed(facts: Facts) -> Evidence:
    """A batch goes by the registry of its own epoch, for a late claim too."""
    for manner, (code, allowed) in RIGHTS.items():
        answers = [a for a in facts.answers if a.exchange.subject["manner"] == manner]
        listed = [(a.claim, epoch) for a in answers for epoch, _ in facts.listings.get(a.claim, [])]
        for claim, epoch in listed:
            if of_eras(facts).edition(epoch) not in allowed:
                yield f"epoch {epoch} lists {claim}, which should be refused as {code}"
        for edition in allowed - {of_eras(facts).edition(epoch) for _, epoch in listed}:
            yield f"nothing of the submitter that is {manner} was listed under edition {edition}"
        if not any(a.refusal and a.refusal["code"] == code for a in answers):
            yield f"the submitter that is {manner} was never told {code}"


def bad_amendments_get_clear_errors(facts: Facts) -> Evidence:
    posts = [e for e in facts.record.exchanges if e.route == "amendment"]
    for post in posts:
        body, code = post.body or {}, post.subject["code"]
        if (body.get("code"), post.status) != (code, STATUSES[code]) or not body.get("message"):
            yield f"{post} should say {code} of one that is {post.subject['what']}: {body}"
    if not posts:
        yield "no bad amendment was posted"


def bad_amendments_change_nothing(facts: Facts) -> Evidence:
    """The chains end where the good amendments alone would have brought them."""
    posts = [e for e in facts.record.exchanges if e.route == "amendment"]
    again = ("the last again", "an older one again")
    bad = {e.subject["hash"]: e.subject["what"] for e in posts if e.subject["what"] not in again}
    numbers = {}
    for epoch in sorted(facts.anchored):
        for terms in facts.header(epoch)["schedule"]["open"]:
            for kind, edition in terms["editions"].items():
                numbers[kind] = edition["number"]
                if edition["hash"] in bad:
                    yield f"epoch {epoch} applied an amendment that is {bad[edition['hash']]}"
    if numbers != {"committee": len(SIZES) - 1, "registry": 2}:
        yield f"the last editions are {numbers}"


def the_audit_finds_nothing(facts: Facts) -> Evidence:
    """Our own checks follow only our own clients' receipts, and the audit follows the load's."""
    if facts.record.audit["status"]:
        yield facts.record.audit["report"]


def the_growth_met_every_case(facts: Facts) -> Evidence:
    """The usual cases, but for those that take liars, rot or a long outage."""
    spared = [f"never seen: {case}" for case in ("gaps", "forks proved", "reads of rot")]
    return (case for case in liveness.the_run_met_every_case(facts) if case not in spared)


REPLACED = [
    safety.reported_batches_stay,
    safety.refusals_are_truthful,
    safety.barred_lanes_carry_nothing,  # nobody lies, so `only_liars_are_accused` allows no bar
]
CHECKS = [
    *(check for check in safety.CHECKS if check not in REPLACED),
    reported_batches_stay_in_every_era,
    refusals_are_truthful_in_every_era,
    *(check for check in timeliness.CHECKS if check != timeliness.no_result_without_a_quorum),
    liveness.refused_within_two_seconds,
    liveness.anchored_within_two_epochs,
    liveness.receipted_within_two_epochs,
    liveness.receipts_resume_within_two_epochs,
    liveness.all_history_is_served,
    liveness.no_process_ends_unasked,
    newcomers_and_new_disks_get_the_history,
    the_mesh_grew_and_was_replaced,
    only_those_with_the_right_are_listed,
    bad_amendments_get_clear_errors,
    bad_amendments_change_nothing,
    the_audit_finds_nothing,
    the_growth_met_every_case,
]
