//! Keeps one process running while the committee of validators changes.
//!
//! The epochs that have one committee are an *era*, and the batch that announces the next committee
//! is a *handover*. Each era is a separate mesh, with its own numbering of validators. A process
//! has a *seat* in each era whose committee includes its key, and runs one whole [`Machine`] for
//! each seat. Usually it has one seat. Around a handover it may have two, and before it joins or
//! after it leaves it has none, and only observes.
//!
//! The seats share the disk and the final batches, and know nothing else of each other. The
//! *shell*, which is the code that does the real input and output, drives them all through
//! [`Seats`]. `docs/committee.md` has the design and its proofs.

mod records;
mod relay;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;

use tidemark_types::{
    Claim, Epoch, Era, Evidence, FinalBatch, Genesis, Refusal, RefusalCode, SecretKey,
    SignedAmendment, SignedHeader,
};

use self::records::SeatRecords;
use self::relay::{Relay, Relayed};
use crate::ledger::Ledger;
use crate::subset::CoinKey;
use crate::{
    Input, Machine, MachineStatus, Now, Output, Record, Reply, Request, Setup, Step, Tuning,
    Unsynced, Writes,
};

/// The newest version of the protocol that this program speaks. It speaks every earlier one too.
pub const VERSION: u32 = 1;

/// What a process is given at each start.
pub struct ProcessSetup {
    /// The network, with every era that the disk knows of.
    pub genesis: Arc<Genesis>,
    /// The operator's key.
    pub key: SecretKey,
    /// The operator's secret shares of coin keys, for any eras. Each seat finds its own among them.
    pub shares: Vec<Vec<u8>>,
    /// The newest version of the protocol that it speaks.
    pub version: u32,
    /// A random number, new at every start.
    pub nonce: u64,
    /// How many jobs the shell can run at once.
    pub workers: usize,
    /// Its timeouts and other waits.
    pub tuning: Tuning,
}

/// Builds one seat's machine, from the last batches and that seat's records.
pub type MakeSeat<M> = Box<dyn FnMut(Setup, Vec<Arc<FinalBatch>>, Vec<Record>) -> M + Send>;

/// Something that the shell has fetched or read by itself, rather than received from a seat's
/// peers.
#[derive(Debug)]
pub enum ShellInput {
    /// A handover that has been verified, and is on the disk.
    Handover(Arc<SignedHeader>),
    /// A batch that has been verified. It is ignored unless it is the next one.
    Batch(Arc<FinalBatch>),
    /// A recent batch that has been verified. The process skips ahead to it, without the batches
    /// before it.
    Skip(Arc<FinalBatch>),
    /// An amendment that a final header names.
    Amendment(Arc<SignedAmendment>),
    /// The operator's shares of coins, read afresh.
    Shares(Vec<Vec<u8>>),
}

/// Why a process cannot take its seat in a committee that includes its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message is the documentation")]
pub enum SeatObstacle {
    #[error("it has no share of that committee's coin")]
    Share,
    #[error("that committee speaks version {0} of the protocol, which takes a newer program")]
    Version(u32),
}

/// The state of a process, across all its seats.
#[derive(Clone, Debug)]
pub struct ProcessStatus {
    /// The era and status of the seat that will act next, or `None` if the process only observes.
    pub seat: Option<(u64, MachineStatus)>,
    /// The first epoch that is not final here.
    pub next_epoch: Epoch,
    /// Whether the shell must fetch that epoch's batch, because no seat can be relied on to get it.
    pub wants_batches: bool,
    /// Whether, by the clock, more than one batch is due that is not here. A process with no seat
    /// has no peers to tell it that it is behind.
    pub is_overdue: bool,
    /// Whether a seat in the next era would have to sit out, because the disk was lost.
    pub has_forgotten: bool,
    /// A seat that it cannot take, and why.
    pub obstacle: Option<(u64, SeatObstacle)>,
}

/// All the seats of one process.
pub struct Seats<M> {
    setup: ProcessSetup,
    make: MakeSeat<M>,
    /// By era.
    seats: BTreeMap<u64, M>,
    obstacle: Option<(u64, SeatObstacle)>,
    seat_records: SeatRecords,
    ledger: Ledger,
    relay: Relay,
    /// The writes and replies that the next step will hand out.
    writes: Writes,
    replies: Vec<Reply>,
}

impl<M: Machine> Seats<M> {
    /// Restores a process from its disk. `recent` is the archive's last `late_window` batches, and
    /// `records` is the whole write-ahead log.
    pub fn new(
        setup: ProcessSetup,
        recent: Vec<Arc<FinalBatch>>,
        records: Vec<Record>,
        make: MakeSeat<M>,
    ) -> Self {
        let mut ledger = Ledger::new(&setup.genesis);
        recent.into_iter().for_each(|batch| ledger.push(batch));
        let mut seats = Self {
            setup,
            make,
            seats: BTreeMap::new(),
            obstacle: None,
            seat_records: SeatRecords::new(records),
            ledger,
            relay: Relay::default(),
            writes: Writes::default(),
            replies: Vec::new(),
        };
        seats.take_seats();
        seats
    }

    /// The network, with every era that is known.
    pub fn genesis(&self) -> &Arc<Genesis> {
        &self.setup.genesis
    }

    /// The eras in which it has a seat. The shell keeps links to the committee of each.
    pub fn eras(&self) -> impl Iterator<Item = u64> {
        self.seats.keys().copied()
    }

    /// Each seat's era and machine.
    pub fn machines(&mut self) -> impl Iterator<Item = (u64, &mut M)> {
        self.seats.iter_mut().map(|(era, machine)| (*era, machine))
    }

    /// Gives an input, such as a packet or a finished job, to the seat in one era. The input is
    /// dropped if that seat is gone.
    pub fn handle(&mut self, now: Now, era: u64, input: Input) {
        if let Some(seat) = self.seats.get_mut(&era) {
            seat.handle(now, input);
        }
    }

    /// Takes in a client's request, which gets exactly one reply. Around a handover it goes to the
    /// old seat for as long as the clock is still in the old era, and otherwise to the new seat.
    pub fn submit(&mut self, now: Now, request: Request) {
        let Some((&newest, _)) = self
            .seats
            .last_key_value()
            .filter(|(era, _)| !self.is_over(**era))
        else {
            let answers = vec![Err(self.refusal_without_seat(now)); request.submissions.len()];
            return self.replies.push(Reply {
                ticket: request.ticket,
                answers,
            });
        };
        let is_still_packing = |(era, seat): &(&u64, &M)| {
            **era < newest
                && !self.is_over(**era)
                && self.genesis().at(seat.status(now).clock_epoch).number() <= **era
        };
        let era = self
            .seats
            .iter()
            .find(is_still_packing)
            .map_or(newest, |(era, _)| *era);
        if era != newest {
            self.relay.remember(&request);
        }
        self.handle(now, era, Input::Submit(request));
    }

    /// Takes in an amendment from anywhere. Each seat judges it for itself.
    pub fn hand_in(&mut self, now: Now, signed: Arc<SignedAmendment>) {
        self.seats
            .values_mut()
            .for_each(|seat| seat.handle(now, Input::Amendment(signed.clone())));
    }

    /// Takes in an input that concerns no era in particular. The newest seat gets it.
    pub fn handle_newest(&mut self, now: Now, input: Input) {
        if let Some(mut seat) = self.seats.last_entry() {
            seat.get_mut().handle(now, input);
        }
    }

    /// Takes in something that the shell has found out.
    pub fn hear(&mut self, now: Now, news: ShellInput) {
        match news {
            ShellInput::Handover(header) => self.learn(now, &header),
            ShellInput::Batch(batch) => {
                if batch.header().previous == self.ledger.previous() && !batch.is_hollow() {
                    self.finalize(now, vec![batch]);
                }
            }
            ShellInput::Skip(batch) => {
                if self.ledger.may_skip_to(self.genesis(), &batch) && !batch.is_hollow() {
                    self.finalize(now, vec![batch]);
                }
            }
            ShellInput::Amendment(signed) => {
                self.write(0, Record::Amendment(signed.clone()));
                for seat in self.seats.values_mut() {
                    seat.handle(now, Input::Applied(signed.clone()));
                }
            }
            ShellInput::Shares(shares) => self.setup.shares = shares,
        }
        self.take_seats();
    }

    /// Steps every seat, and returns the steps with their eras, to be carried out in order. There
    /// is always at least one. All the writes are moved into the first, so that no seat's output is
    /// sent before they are synced.
    pub fn step(&mut self, now: Now) -> Vec<(u64, Step)> {
        let mut steps = Vec::new();
        let mut has_news = false;
        for era in Vec::from_iter(self.eras()) {
            let mut step = self
                .seats
                .get_mut(&era)
                .expect("it was just listed")
                .step(now);
            let (writes, output) = step.unsynced.parts();
            let Writes {
                batches,
                records,
                prune_below,
            } = mem::take(writes);
            records
                .into_iter()
                .for_each(|record| self.write(era, record));
            self.writes.prune_below = self.writes.prune_below.max(prune_below);
            has_news |= self.finalize(now, batches);
            has_news |= self.relay_replies(now, output);
            steps.push((era, step));
        }
        if has_news || self.seats.len() > 1 || steps.iter().any(|(era, _)| self.is_over(*era)) {
            self.leave_seats(now);
        }
        if has_news {
            self.take_seats();
        }

        // Before it prunes the write-ahead log, a seat writes again the records that it still
        // needs. It does not do that for another seat, so we prune only when the newest era's seat
        // is the only one.
        let newest = self.genesis().newest().number();
        if !steps.iter().map(|(era, _)| *era).eq([newest]) {
            self.writes.prune_below = None;
        }
        if steps.is_empty() {
            let unsynced = Unsynced::new(Writes::default(), Output::default());
            let idle = Step {
                jobs: Vec::new(),
                events: Vec::new(),
                wake_at: u64::MAX,
                unsynced,
            };
            steps.push((newest, idle));
        }
        let (_, first) = &mut steps[0];
        let (writes, output) = first.unsynced.parts();
        *writes = mem::take(&mut self.writes);
        output.replies.append(&mut self.replies);
        if has_news && self.seats.keys().any(|era| *era > 0) {
            // A seat has just been given an input, or has just been created, so it needs a step
            // soon.
            first.wake_at = first.wake_at.min(now.steady_ms + 1);
        }
        steps
    }

    /// The state of the process. As with [`Machine::status`], it must not be shown to anyone until
    /// the last step is synced.
    pub fn status(&self, now: Now) -> ProcessStatus {
        let (genesis, next_epoch) = (self.genesis(), self.ledger.next_epoch());
        let acting = self.seats.iter().find(|(era, _)| !self.is_over(**era));
        let seat = acting.map(|(era, seat)| (*era, seat.status(now)));
        // An old committee may have finished its era and shut down while we were away. So we rely
        // on a seat in an old era only while it can reach a quorum.
        let is_reliable = |(era, status): &(u64, MachineStatus)| {
            *era == genesis.at(next_epoch).number()
                && (status.quorum || *era == genesis.newest().number())
        };
        ProcessStatus {
            wants_batches: !seat.as_ref().is_some_and(is_reliable),
            is_overdue: self.is_overdue(now),
            has_forgotten: self
                .seat_records
                .has_forgotten(genesis, self.ledger.schedule().agreements),
            obstacle: self.obstacle,
            next_epoch,
            seat,
        }
    }

    /// Whether a parcel of an open epoch carries this claim.
    pub fn holds(&self, claim: &Claim) -> bool {
        self.seats.values().any(|seat| seat.holds(claim))
    }

    /// The newest evidence against each validator that has forked, in the eras where we have a
    /// seat.
    pub fn evidence(&self) -> Vec<Evidence> {
        self.seats.values().flat_map(Machine::evidence).collect()
    }

    fn is_overdue(&self, now: Now) -> bool {
        self.genesis().epoch_at(now.unix_ms) > self.ledger.next_epoch().next()
    }

    /// What a client is told when no seat can take its request.
    fn refusal_without_seat(&self, now: Now) -> Refusal {
        let (genesis, key) = (self.genesis(), self.setup.key.public());
        let is_member = |era: &Era| era.membership.validator_with(&key).is_some();
        // A process that is behind may have joined in a handover that it has yet to hear of.
        let may_have_joined =
            self.is_overdue(now) && !genesis.eras().iter().any(|era| is_member(era));
        if may_have_joined || is_member(genesis.newest()) {
            RefusalCode::Recovering.retry_after(2 * self.setup.tuning.heartbeat_ms)
        } else {
            RefusalCode::HandedOver.into()
        }
    }

    fn write(&mut self, era: u64, record: Record) {
        self.seat_records.note(era, &record);
        self.writes.records.push(record.in_era(era));
    }

    /// Writes the batches that are new, and gives them to every seat. It returns whether any were
    /// new.
    fn finalize(&mut self, now: Now, mut batches: Vec<Arc<FinalBatch>>) -> bool {
        batches.retain(|batch| batch.epoch() >= self.ledger.next_epoch());
        if batches.is_empty() {
            return false;
        }
        for batch in &batches {
            self.learn(now, &batch.signed);
            self.ledger.push(batch.clone());
        }
        self.seats
            .values_mut()
            .for_each(|seat| seat.handle(now, Input::Final(batches.clone())));
        self.writes.batches.extend(batches);
        true
    }

    /// If the header is a handover that we did not know of, adds its era and tells every seat.
    fn learn(&mut self, now: Now, header: &SignedHeader) {
        if self.genesis().is_news(header)
            && Arc::make_mut(&mut self.setup.genesis)
                .follow_trusted(header)
                .is_ok()
        {
            let genesis = &self.setup.genesis;
            for (era, seat) in &mut self.seats {
                seat.handle(
                    now,
                    Input::Eras(Arc::new(genesis.in_era(era_of(genesis, *era)))),
                );
            }
        }
    }

    /// Leaves the complete replies in `output`. If the old seat refused part of a request because
    /// its era is ending, that part goes to the new seat. It returns whether that happened.
    fn relay_replies(&mut self, now: Now, output: &mut Output) -> bool {
        let mut relayed = false;
        for reply in mem::take(&mut output.replies) {
            match self.relay.on_reply(reply) {
                Relayed::ToClient(reply) => output.replies.push(reply),
                Relayed::ToNewSeat(request) => {
                    self.handle_newest(now, Input::Submit(request));
                    relayed = true;
                }
            }
        }
        relayed
    }

    /// Whether all of an era's epochs are final here.
    fn is_over(&self, era: u64) -> bool {
        self.genesis().at(self.ledger.next_epoch()).number() > era
    }

    /// The oldest era whose committee may still be needed. A committee is no longer needed once a
    /// later one has signed a batch, because a quorum of the later one then holds everything before
    /// that batch. A handover that a later committee has signed is such a batch.
    fn oldest_at_work(&self) -> u64 {
        let genesis = self.genesis();
        let last_signers = genesis.at(self.ledger.next_epoch().minus(1)).number();
        last_signers.max(genesis.newest().number().saturating_sub(1))
    }

    /// Drops the seats that are no longer needed, once they have answered their waiting clients.
    fn leave_seats(&mut self, now: Now) {
        let oldest = self.oldest_at_work();
        self.seats
            .retain(|era, seat| *era >= oldest || seat.status(now).waiting > 0);
    }

    /// Starts a machine for each era that is still needed, has our key, and has no machine yet.
    fn take_seats(&mut self) {
        let (genesis, oldest) = (self.genesis().clone(), self.oldest_at_work());
        self.seat_records.drop_records_before(oldest);
        self.obstacle = None;
        for era in &genesis.eras()[oldest as usize..] {
            if !self.seats.contains_key(&era.number())
                && let Some(setup) = self.setup_for(era).transpose()
            {
                match setup {
                    Ok(setup) => {
                        let records = self.seat_records.take_records(&genesis, era.number());
                        let seat = (self.make)(setup, self.ledger.recent(), records);
                        self.seats.insert(era.number(), seat);
                    }
                    Err(obstacle) => self.obstacle = Some((era.number(), obstacle)),
                }
            }
        }
    }

    /// What our seat in an era is given, if the era's committee has our key.
    fn setup_for(&self, era: &Era) -> Result<Option<Setup>, SeatObstacle> {
        let ProcessSetup {
            genesis,
            key,
            shares,
            version,
            nonce,
            workers,
            tuning,
        } = &self.setup;
        let Some(me) = era.membership.validator_with(&key.public()) else {
            return Ok(None);
        };
        let spoken = era.membership.council().version;
        if spoken > *version {
            return Err(SeatObstacle::Version(spoken));
        }
        let genesis = Arc::new(genesis.in_era(era));
        let coin = shares
            .iter()
            .find_map(|share| CoinKey::new(&genesis, me, share).ok());
        Ok(Some(Setup {
            genesis,
            key: key.clone(),
            coin: coin.ok_or(SeatObstacle::Share)?,
            version: *version,
            nonce: *nonce,
            workers: *workers,
            tuning: *tuning,
        }))
    }
}

fn era_of(genesis: &Genesis, number: u64) -> &Era {
    &genesis.eras()[number as usize]
}
