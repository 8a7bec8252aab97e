//! The clients of a mesh whose committee changes, and the rules by which its run is judged.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidemark_lab::audit::{self, Kind};
use tidemark_lab::record::{EpochReport, RunRecord, SendOutcome, Sent, Sighting};
use tidemark_protocol::{Envelope, Event, Message, Phase, ProcessStatus, Reply, Request, Ticket};
use tidemark_types::{
    Claim, Epoch, FinalBatch, Genesis, Hash, Height, ProjectId, SubmitterId, ValidatorId,
    ValidatorSet,
};

use super::machine::EraLocal;
use super::{EraDue, EraWorld};
use crate::founding::{EPOCH_MS, Founding};
use crate::log::Rule;
use crate::scenario::{RESUME_MS, Scenario, Term};
use crate::world::verdict::blank_record;

/// Epochs in which a machine has packed, acked or voted, each with its era.
pub(super) type Acts = BTreeSet<(Epoch, u64)>;

pub(super) struct Judge {
    record: RunRecord,
    outcome: crate::RunOutcome,
    liars: ValidatorSet,
    /// The machines that have lost a disk. They count among the f until they have recovered in the
    /// newest era.
    forgetful: ValidatorSet,
    /// Their disks were rolled back, which may never be noticed. They count among the f for good.
    rolled_back: ValidatorSet,
    /// Each machine's open requests, each with whether nothing stands in the way of a receipt.
    open: BTreeMap<(ValidatorId, Ticket), bool>,
    acted: BTreeMap<ValidatorId, Acts>,
    /// Each machine's parcels by height, and its digest, in each epoch.
    said: BTreeMap<(ValidatorId, Epoch, Option<Height>), Hash>,
}

impl Judge {
    pub fn new(scenario: &Scenario, genesis: &Arc<Genesis>) -> Self {
        let record = blank_record(scenario, &Founding::of(&Scenario::quiet(4, 0, 0)));
        Self {
            record: RunRecord {
                genesis: genesis.clone(),
                ..record
            },
            outcome: crate::RunOutcome::default(),
            liars: scenario.liars(),
            forgetful: ValidatorSet::EMPTY,
            rolled_back: ValidatorSet::EMPTY,
            open: BTreeMap::new(),
            acted: BTreeMap::new(),
            said: BTreeMap::new(),
        }
    }

    pub fn trusts(&self, machine: ValidatorId) -> bool {
        !(self.liars | self.rolled_back).contains(machine)
    }

    fn unsound(&self) -> ValidatorSet {
        self.liars | self.forgetful | self.rolled_back
    }

    pub fn can_afford_to_lose(&self, machine: ValidatorId, terms: &[Term]) -> bool {
        let unsound = self.unsound() | ValidatorSet::of(machine);
        !self.liars.contains(machine)
            && terms
                .iter()
                .all(|term| (term.members & unsound).len() <= term.faults())
    }

    /// Records a lost disk, and returns the epochs in which the machine must never act again. The
    /// remaining disk has no record of any era after `last_seat`. The machine must still detect
    /// what it did in those eras, because a quorum stored its first position in each before it
    /// acted.
    pub fn loses_disk(&mut self, machine: ValidatorId, last_seat: Option<u64>) -> Acts {
        if last_seat.is_some() {
            &mut self.rolled_back
        } else {
            &mut self.forgetful
        }
        .insert(machine);
        let acted = self.acted.get(&machine).into_iter().flatten();
        acted
            .copied()
            .filter(|(_, era)| Some(*era) > last_seat)
            .collect()
    }

    pub fn stands(&mut self, machine: ValidatorId, status: &ProcessStatus, newest_era: u64) {
        if status
            .seat
            .as_ref()
            .is_some_and(|(era, it)| (*era, it.phase) == (newest_era, Phase::Serving))
        {
            self.forgetful.remove(machine);
        }
    }

    pub fn hang_up(&mut self, machine: ValidatorId) {
        self.open.retain(|(asked, _), _| *asked != machine);
    }
}

impl EraWorld<'_> {
    /// One client sends one submission to a validator of the committee in office, often near a
    /// cutoff.
    pub(super) fn run_errand(&mut self) {
        let (now, at_ms, dice) = (self.agenda.now(), self.unix_ms(), &mut self.dice);
        let cutoff = (now / EPOCH_MS + 1) * EPOCH_MS;
        let next_at = (now + dice.roll(1..=EPOCH_MS / 2))
            .min(cutoff - dice.magnitude(300))
            .max(now + 50);
        if next_at < self.scenario.last_errand_at() {
            self.agenda.add(next_at, EraDue::Errand);
        }

        let (founding, present) = (&self.operators.founding, self.genesis.epoch_at(at_ms));
        let submitter =
            SubmitterId(dice.roll(0..=u64::from(founding.honest_submitters) - 1) as u32);
        let (project, epoch) = (
            ProjectId(dice.roll(0..=2) as u32),
            present.minus(dice.pick(&[0, 0, 0, 1, 2])),
        );
        // A client whose clock is ahead names the next epoch, which may be the next committee's.
        let is_early = cutoff - now < 500 && self.scenario.traffic.untimely > 0;
        let epoch = if is_early { present.next() } else { epoch };
        let claim = Claim {
            project,
            epoch,
            submitter,
            hash: Hash::tagged("snapshot", &(project, epoch)),
        };
        let submission = claim.sign(&self.genesis, &founding.submitters[submitter.0 as usize]);

        let era = self.genesis.at(present);
        let to = dice.one_of(self.operators.machines_of(&era.membership));
        if !self.machines[to.index()].is_up() {
            return;
        }
        // With no blows at all, only a leaver may refuse, and only once its era is ending.
        let stays = self
            .operators
            .machines_of(&self.genesis.newest().membership)
            .contains(to);
        let is_untroubled =
            self.scenario.blows.is_empty() && self.scenario.weather == Default::default();
        let in_good_time = (EPOCH_MS / 6..EPOCH_MS * 2 / 3).contains(&(now % EPOCH_MS));
        let is_calm = now > self.scenario.calm_at + RESUME_MS;
        let owed = (is_calm && in_good_time
            || is_untroubled && self.judge.liars.is_empty() && stays && now > EPOCH_MS)
            && epoch >= present
            && self.scenario.terms[era.number() as usize].limits == 0
            && !self.judge.unsound().contains(to);

        let (sends, outcome) = (&mut self.judge.record.sends, SendOutcome::Unanswered);
        let ticket = Ticket(sends.len() as u64);
        sends.push(Sent {
            claim,
            forged: false,
            first: to,
            at_ms,
            lateness_us: 0,
            outcome,
        });
        self.judge.open.insert((to, ticket), owed);
        self.log
            .note(to, format_args!("is given {ticket:?}: {claim:?}"));
        self.soon(
            0,
            to,
            EraLocal::Submit(Request {
                ticket,
                submissions: vec![submission],
                sole: true,
            }),
        );
    }

    pub(super) fn hear(&mut self, id: ValidatorId, Reply { ticket, answers }: Reply) {
        let (owed, now_ms) = (self.judge.open.remove(&(id, ticket)), self.unix_ms());
        let (Some(owed), [answer]) = (owed, &answers[..]) else {
            if self.judge.trusts(id) {
                self.log.fail(
                    Rule::Replies,
                    format_args!("the reply to {ticket:?} fits no request"),
                );
            }
            return;
        };
        let sent = &mut self.judge.record.sends[ticket.0 as usize];
        match answer {
            Ok(receipt)
                if *receipt.claim() == sent.claim && receipt.verify(&self.genesis).is_ok() =>
            {
                let wait_us = ((now_ms - sent.at_ms) * 1000)
                    .try_into()
                    .unwrap_or(u32::MAX);
                sent.outcome = SendOutcome::Receipt {
                    wait_us,
                    deadline: receipt.deadline(),
                };
                self.judge.outcome.receipts += 1;
            }
            Err(refusal) if !owed => sent.outcome = SendOutcome::Refused(refusal.code),
            _ if self.judge.liars.contains(id) => {}
            _ => self.log.fail(
                Rule::Replies,
                format_args!("v{id} answers {ticket:?} with {answer:?}"),
            ),
        }
    }

    pub(super) fn observe(&mut self, id: ValidatorId, era: u64, event: Event) {
        self.log.note(id, format_args!("in era {era}: {event:?}"));
        let machine = |accused| {
            self.operators
                .machine_of(&self.era(era).membership, accused)
        };
        match event {
            _ if !self.judge.trusts(id) => {}
            Event::Mark(mark) => *self.judge.outcome.marks.entry(mark).or_default() += 1,
            Event::Fault(accused, _) | Event::Forked(accused, _)
                if machine(accused).is_some_and(|accused| self.judge.trusts(accused)) =>
            {
                self.log.fail(
                    Rule::NoSlander,
                    format_args!("v{id} reports {event:?} in era {era}"),
                );
            }
            _ => {}
        }
    }

    /// Looks at a packet as it leaves.
    pub(super) fn watch(&mut self, id: ValidatorId, Envelope { era, packet, .. }: &Envelope) {
        let me = self.operators.seat_of(&self.era(*era).membership, id);
        for message in packet
            .messages
            .iter()
            .filter(|_| !self.judge.liars.contains(id))
        {
            let (epoch, word) = match message {
                Message::Parcel(parcel, _) => {
                    let header = parcel.header();
                    (header.epoch, Some((Some(header.height), header.hash())))
                }
                Message::Digest(signed) if Some(signed.digest.owner) == me => {
                    (signed.digest.epoch, Some((None, signed.digest.hash())))
                }
                Message::Ack(epoch, ..) | Message::Ballot(epoch, _) => (*epoch, None),
                _ => continue,
            };
            let acts = format_args!("v{id} acts in epoch {epoch} of era {era}");
            self.judge
                .acted
                .entry(id)
                .or_default()
                .insert((epoch, *era));
            if self.genesis.at(epoch).number() != *era {
                self.log.fail(
                    Rule::Agreement,
                    format_args!("{acts}, which is another era's"),
                );
            }
            if self.machines[id.index()].forgotten.contains(&(epoch, *era)) {
                self.log.fail(
                    Rule::Recovery,
                    format_args!("{acts}, as it did on a disk that it lost"),
                );
            }
            if let Some((place, hash)) = word.filter(|_| self.judge.trusts(id))
                && *self.judge.said.entry((id, epoch, place)).or_insert(hash) != hash
            {
                self.log.fail(
                    Rule::OneVoice,
                    format_args!("{acts}, and contradicts itself"),
                );
            }
        }
    }

    /// A machine has archived a batch. It reports it, and offers it to the anchor log.
    pub(super) fn report(&mut self, id: ValidatorId, batch: &Arc<FinalBatch>) {
        let (epoch, hash) = (batch.epoch(), batch.header().hash());
        let signed = batch.signed.verify(&self.genesis).is_ok();
        let seen = Sighting {
            at_ms: self.unix_ms(),
            epoch,
            hash,
            signed,
        };
        self.log
            .note(id, format_args!("archives batch {epoch} as {hash:?}"));
        self.judge.record.reports.push(EpochReport::Final(id, seen));
        if signed && epoch.0 == self.anchor_log.len() as u64 {
            self.judge.record.anchored.push(seen);
            self.judge.record.batches.push((&**batch).into());
            self.anchor_log.push(batch.clone());
            let named = batch.header().schedule.newest().era();
            let followed = Arc::make_mut(&mut self.genesis).follow(&batch.signed);
            let machines = self
                .operators
                .machines_of(&self.genesis.newest().membership);
            let barred = batch
                .header()
                .schedule
                .bars
                .iter()
                .map(|bar| machines.iter().nth(bar.lane.index()));
            if barred.flatten().any(|machine| self.judge.trusts(machine)) {
                self.log.fail(
                    Rule::NoSlander,
                    format_args!("batch {epoch} bars an honest lane"),
                );
            }
            if followed.is_err() || self.genesis.newest().number() != named {
                self.log.fail(
                    Rule::Agreement,
                    format_args!("no reader can follow batch {epoch}"),
                );
            }
        }
    }

    /// Something that the mesh must still do before the run can end, if anything.
    pub(super) fn unfinished(&self) -> Option<(Rule, String)> {
        let Judge {
            open,
            liars,
            record,
            ..
        } = &self.judge;
        if let Some((id, ticket)) = open.keys().find(|(id, _)| !liars.contains(*id)) {
            return Some((Rule::Replies, format!("v{id} has not answered {ticket:?}")));
        }
        let newest = self.genesis.newest();
        let owed = record.measured.end.next().max(newest.first_epoch.next());
        (self.operators.machines_of(&newest.membership) - *liars)
            .iter()
            .find_map(|id| {
                let status = self
                    .status(id)
                    .expect("every machine in office is up after the storm");
                let seat = status.seat.map(|(era, seat)| (era, seat.phase));
                let is_done =
                    status.next_epoch >= owed && seat == Some((newest.number(), Phase::Serving));
                let what = format!(
                    "v{id} is {seat:?}, with {} of {owed} batches",
                    status.next_epoch
                );
                (!is_done).then_some((Rule::Recovery, what))
            })
    }

    pub(super) fn conclude(mut self) -> crate::RunOutcome {
        self.judge.record.ended_ms = self.unix_ms();
        // The audit is told of no faults, so it takes every outage for a delay. Receipts in the
        // calm are checked above.
        let is_delay = |kind| matches!(kind, Kind::SlowResume | Kind::Stalled);
        for wrong in audit::violations(&self.judge.record)
            .iter()
            .filter(|it| !is_delay(it.kind))
        {
            self.log
                .fail(Rule::Audit(wrong.kind), format_args!("{wrong}"));
        }
        let (batches, handovers) = (self.anchor_log.len(), self.genesis.eras().len() - 1);
        crate::RunOutcome {
            failures: self.log.failures,
            batches,
            handovers,
            ..self.judge.outcome
        }
    }
}
