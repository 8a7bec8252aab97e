"""Two observers, which are the servers that lack history for longest, and what they must answer.

Their exchanges are recorded apart, since most of what is promised of validators does not apply.
"""

import asyncio
import time
from dataclasses import replace

import safety
from facts import Facts
from proofs import Claim
from readers import Readers
from record import BRIEF_OBSERVER, FULL_OBSERVER, Exchange, name
from safety import Evidence
from scenes import RECOVERY

KEEP_EPOCHS = 20  # the least that is allowed
POLLS_A_SECOND = 8


class Watchers(Readers):
    """Starts the observers, and asks them what the validators are asked."""

    def __init__(self, readers: Readers) -> None:
        super().__init__(readers.mesh, readers.http, readers.tasks)
        self.claims, self.pending = readers.claims, readers.pending
        self.exchanges, self.due = self.mesh.record.observed, {}

    def start_brief(self) -> None:
        self.start(BRIEF_OBSERVER, "--keep-epochs", KEEP_EPOCHS)
        self.meanwhile(self.poll(POLLS_A_SECOND))

    def start_full(self) -> None:
        self.start(FULL_OBSERVER)

    def start(self, server: int, *options: object) -> None:
        self.mesh.start_observer(server, *options)
        self.due[server] = 0
        self.meanwhile(self.follow(server))

    async def read_back(self, epochs: int) -> None:
        """Asks each for every batch, once it says that it has all that it keeps."""
        give_up = time.time() + RECOVERY * self.mesh.genesis.length
        for server in self.due:
            while time.time() < give_up:
                status = await self.get("status", server)
                if status.status == 200 and is_whole(status, epochs):
                    break
                await asyncio.sleep(0.2)
            await self.get("fate", server, *self.claims[0])
            await self.history(server, epochs)


def is_whole(status: Exchange, epochs: int) -> bool:
    return bool(status.body["history"]["complete"] and status.body["next"] >= epochs)


def part_of(facts: Facts) -> Facts:
    """The observers' exchanges, and the anchor log's stream to hold them against."""
    exchanges = [*facts.anchored.values(), *facts.record.observed]
    return Facts(replace(facts.record, exchanges=exchanges))


def observers_tell_the_truth(facts: Facts) -> Evidence:
    part = part_of(facts)
    for check in [
        safety.one_batch_an_epoch,
        safety.batches_are_signed,
        safety.fates_are_true,
        safety.contents_match_headers,
        safety.epochs_come_in_order,
    ]:
        yield from check(part)


def missing_history_is_called_that(facts: Facts) -> Evidence:
    """Once an observer has reported an epoch, it calls no earlier one unfinished."""
    part = part_of(facts)
    streamed = part.replies("stream")
    for reply in (e for e in facts.record.observed if e.status):
        if reply.route == "fate":
            epoch = Claim(*reply.subject).epoch + len(reply.body.get("proofs", []))
        elif reply.route in ("batch", "result", "binary") and reply.status > 200:
            epoch = reply.subject[0]
        else:
            continue
        word = reply.body.get("fate") or reply.body["code"]
        if word in ("pending", "not_final"):
            earlier = (e for e in streamed if e.server == reply.server and e.answered < reply.asked)
            if any(line.body["epoch"] >= epoch for line in earlier):
                yield f"{reply} says {word} of epoch {epoch}, which it had reported"
        elif word == "not_kept":
            is_old = epoch + KEEP_EPOCHS < facts.genesis.epoch_at(reply.answered)
            if reply.server != BRIEF_OBSERVER or not is_old:
                yield f"{reply} does not keep epoch {epoch}"


def observers_serve_all_they_keep(facts: Facts) -> Evidence:
    """In the end, each gives every batch that was anchored, unless it is too old to be kept."""
    reads = [e for e in facts.record.observed if e.route == "binary"]
    answered = {(e.server, *e.subject) for e in reads if e.status in (200, 410)}
    began = facts.record.phases[-1].begun
    due = {epoch for epoch, line in facts.anchored.items() if line.answered < began}
    for server in (BRIEF_OBSERVER, FULL_OBSERVER):
        for epoch in sorted(due | {e.subject[0] for e in reads if e.server == server}):
            if (server, epoch) not in answered:
                yield f"{name(server)} did not serve epoch {epoch}"


CHECKS = [observers_tell_the_truth, missing_history_is_called_that, observers_serve_all_they_keep]
