//! The interface between the protocol and the *shell*, which is the code that runs it and does the
//! real input and output.
//!
//! The shell feeds in [`Input`]s, asks for a [`Step`], and carries that step out. The packets and
//! replies of a step are held inside [`Unsynced`], which releases them only after syncing the
//! step's writes. So no message leaves before the records that it depends on are on disk, and many
//! writes share one sync.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
pub use tidemark_admission::{Queues, Reply, Sign, Ticket};
use tidemark_types::api::SignedRefusal;
use tidemark_types::outcome::Outcomes;
use tidemark_types::{
    Epoch, Evidence, FinalBatch, Genesis, Handover, Hash, Receipt, Refusal, SignedAmendment,
    Submission, Terms, ValidatorId, ValidatorSet,
};

use crate::urgency::{SyncTimes, Urgency};
use crate::{
    Channel, Done, Doze, Event, Job, Message, OldBatch, Packet, Phase, Query, Record, Server,
};

/// The state machine that a shell drives. It is a [`Validator`](crate::Validator) or, in tests, a
/// Byzantine wrapper around one.
pub trait Machine: Send {
    /// Takes in one input. Its effects appear in the next step.
    fn handle(&mut self, now: Now, input: Input);

    /// Does all the work that the inputs so far, and the passing of time, have made possible. The
    /// next step may be taken before this one is synced, but steps must be synced, and their output
    /// released, in order.
    fn step(&mut self, now: Now) -> Step;

    /// The validator's current status. Call this straight after a step, and publish the answer only
    /// once that step is synced. Otherwise it could report something that a crash would undo.
    fn status(&self, now: Now) -> MachineStatus;

    /// A batch from just before the last rescue, which the process should fetch ahead of older ones, even
    /// if the archive has it without its entries.
    fn needed_batch(&self) -> Option<Epoch> {
        None
    }

    /// Which messages need not be followed by a step at once, if any. Call this straight after a step.
    fn doze(&self) -> Option<Doze> {
        None
    }

    /// The newest evidence against each validator that has forked.
    fn evidence(&self) -> Vec<Evidence>;
}

impl Machine for Box<dyn Machine> {
    fn handle(&mut self, now: Now, input: Input) {
        (**self).handle(now, input);
    }

    fn step(&mut self, now: Now) -> Step {
        (**self).step(now)
    }

    fn status(&self, now: Now) -> MachineStatus {
        (**self).status(now)
    }

    fn needed_batch(&self) -> Option<Epoch> {
        (**self).needed_batch()
    }

    fn doze(&self) -> Option<Doze> {
        (**self).doze()
    }

    fn evidence(&self) -> Vec<Evidence> {
        (**self).evidence()
    }
}

/// The current time, by the wall clock and by the steady (monotonic) clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Now {
    /// The wall clock, in milliseconds since the Unix epoch. It may jump or be wrong, so the
    /// validator compares it with its peers' before using it for cutoffs.
    pub unix_ms: u64,
    /// The steady clock, in milliseconds since any fixed moment. It never goes back, and is used
    /// for timeouts.
    pub steady_ms: u64,
}

/// Something that happens to a validator.
#[derive(Debug)]
pub enum Input {
    /// A packet came from an authenticated peer.
    Packet(ValidatorId, Packet),
    /// A peer sent bytes that [`Message::decode`] refuses.
    Malformed(ValidatorId),
    /// A new connection to this peer has been made, so earlier packets to it may have been lost.
    Connected(ValidatorId),
    /// Our heartbeats are [stuck](crate::Pulse::stalled_eras) behind our own disk.
    DiskStalled,
    /// See [`ShellInput::Strained`](crate::ShellInput::Strained).
    Strained(Sign, u64),
    /// A client wants receipts. Every request gets exactly one [`Reply`].
    Submit(Request),
    /// The process wants this peer's final batches, from this epoch on. It takes the answer out of
    /// the peer's packets itself.
    AskBatches(ValidatorId, Epoch),
    /// This peer's answer did not verify.
    BadHistory(ValidatorId),
    /// A client has posted an amendment. If the validator accepts it, it writes a
    /// [`Record::Amendment`].
    Amendment(Arc<SignedAmendment>),
    /// A final header names this amendment. The caller stores it, so the validator does not.
    Applied(Arc<SignedAmendment>),
    /// See [`ShellInput::Survey`](crate::ShellInput::Survey).
    Survey(Hash, crate::Survey),
    /// A worker has finished a job.
    Done(Done),
    /// These batches are final. The caller stores them, so the validator does not. Any that the
    /// validator already has are ignored.
    Final(Vec<Arc<FinalBatch>>),
    /// Replaces the genesis with one that knows of more eras. It must still dereference to the era
    /// in which this validator has its seat.
    Eras(Arc<Genesis>),
    /// A batch from just before the last rescue, which the process lacked and has now fetched.
    Backfilled(crate::OldBatch),
    /// Replaces what the validator has been told of the chain's end.
    Horizon(crate::Horizon),
    /// Replaces what the validator has been told of submitters' debts.
    Debts(Arc<crate::Debts>),
    /// Replaces the redeemable claims that the validator's digests should name.
    Owed(Arc<crate::Owed>),
    /// See [`ShellInput::WantStatement`](crate::ShellInput::WantStatement).
    WantStatement(Epoch),
    /// See [`ShellInput::UpgradeComplete`](crate::ShellInput::UpgradeComplete).
    UpgradeComplete,
}

/// A client's submissions.
#[derive(Clone, Debug)]
pub struct Request {
    /// The ticket that the reply will carry.
    pub ticket: Ticket,
    /// The submissions, whose signatures have not been checked yet.
    pub submissions: Vec<Submission>,
    /// The client says that it has sent these to this validator only.
    pub sole: bool,
    /// The validators to which the client says that it has sent these at once. It may name none.
    pub crowd: ValidatorSet,
    /// The longest queue that the client will join, if it says. The round trip to a quorum comes on
    /// top of that.
    pub wait_ms: Option<u64>,
    /// The client means to cancel no earlier vote. If a lane holds another hash for one of its votes, the
    /// answer is the receipt of that hash.
    pub keeps_first: bool,
}

/// What the shell must do next.
#[must_use]
#[derive(Debug)]
pub struct Step {
    /// Work for other threads, which may start at once. Each result comes back as [`Input::Done`].
    pub jobs: Vec<Job>,
    /// For logs and metrics.
    pub events: Vec<Event>,
    /// The steady time by which to take another step, if no input comes first.
    pub wake_at: u64,
    /// The writes, and the output that waits for them.
    pub unsynced: Unsynced,
}

/// A step's writes, together with the output that must not leave until they are synced.
#[must_use]
#[derive(Debug)]
pub struct Unsynced {
    writes: Writes,
    output: Output,
    pub(crate) urgency: Urgency,
}

impl Unsynced {
    /// Holds `output` back until `writes` are synced.
    pub fn new(writes: Writes, output: Output) -> Self {
        Self {
            writes,
            output,
            urgency: Urgency::Now,
        }
    }

    /// Gives access to the writes and the output, so that [`Seats`](crate::Seats) can rearrange
    /// them among the steps that its seats take together.
    pub(crate) fn parts(&mut self) -> (&mut Writes, &mut Output) {
        (&mut self.writes, &mut self.output)
    }

    /// Whether there is anything to sync.
    pub fn has_writes(&self) -> bool {
        let Writes {
            records, recipes, ..
        } = &self.writes;
        !self.writes.has_only_records() || !records.is_empty() || !recipes.is_empty()
    }

    /// How long the shell should wait for later steps to [share](Self::absorb) this sync, on a disk
    /// with these times. Each of them may shorten the wait.
    pub fn patience_ms(&self, times: SyncTimes) -> u64 {
        u64::from(self.has_writes()) * times.patience_ms(self.urgency)
    }

    /// Takes out the replies that depend on no unsynced write, so that they need not wait for a
    /// slow disk.
    pub fn take_settled_replies(&mut self) -> Vec<Reply> {
        self.output
            .replies
            .extract_if(.., |reply| reply.answers.iter().all(is_settled))
            .collect()
    }

    /// Takes out [`Output::useful`], which promises nothing, and so need not wait for the disk.
    pub fn take_useful(&mut self) -> Vec<(Ticket, usize)> {
        std::mem::take(&mut self.output.useful)
    }

    /// Merges the next step into this one, so that one sync serves both. Returns that step if the
    /// two must be synced separately.
    ///
    /// A sync writes batches before records, so a step that has batches, or that prunes, is not
    /// merged into an earlier step. A crash then leaves only what it could have left if each step
    /// had been synced alone. A step with writes is not merged into one without, because it would
    /// delay that step's output.
    ///
    /// But batches may overtake a step that is not urgent. In such a step the seat was serving and
    /// signed no agreed batch, so any signature of ours in them rests only on earlier steps. A crash
    /// leaves what it would have left if the step had never been taken, and a peer had sent the batches.
    #[must_use]
    pub fn absorb(&mut self, later: Self) -> Option<Self> {
        let only_records = later.writes.has_only_records() && later.writes.prune_below.is_none();
        let may_overtake = self.urgency > Urgency::Now
            && !later.writes.batches.is_empty()
            && later.writes.handovers.is_empty()
            && later.writes.erasure.is_none();
        if !(only_records || may_overtake) || (later.has_writes() && !self.has_writes()) {
            return Some(later);
        }
        let Output {
            packets,
            replies,
            useful,
            serves,
            outcomes,
            old_batches,
            queries,
            introductions,
            muted,
        } = later.output;
        self.output.queries.extend(queries);
        self.output.introductions.extend(introductions);
        self.output.old_batches.extend(old_batches);
        self.output.muted.extend(muted);
        self.urgency = self.urgency.min(later.urgency);
        self.writes.batches.extend(later.writes.batches);
        self.writes.recipes.extend(later.writes.recipes);
        self.writes.records.extend(later.writes.records);
        self.writes.prune_below = self.writes.prune_below.max(later.writes.prune_below);
        self.writes.final_before = self.writes.final_before.max(later.writes.final_before);
        self.output.packets.extend(packets);
        self.output.replies.extend(replies);
        self.output.useful.extend(useful);
        self.output.serves.extend(serves);
        self.output.outcomes.extend(outcomes);
        None
    }

    /// On a slow disk, takes out the handovers and batches, to be synced first. They come before the
    /// records in any case, and the steps that are taken meanwhile can then share the records' sync.
    pub fn take_chain(&mut self, times: SyncTimes) -> Option<Self> {
        (times.is_slow() && !self.writes.batches.is_empty()).then(|| {
            let writes = Writes {
                handovers: std::mem::take(&mut self.writes.handovers),
                batches: std::mem::take(&mut self.writes.batches),
                ..Writes::default()
            };
            Self::new(writes, Output::default())
        })
    }

    /// Syncs the writes, and only then returns the output. After an error the validator must stop.
    pub fn sync<D: Disk>(self, disk: &mut D) -> Result<Output, D::Error> {
        if self.has_writes() {
            disk.sync(&self.writes)?;
        }
        Ok(self.output)
    }
}

/// Whether an answer stays true if this validator loses all that it has not yet synced.
fn is_settled(answer: &Result<Receipt, Refusal>) -> bool {
    match answer {
        // A refusal promises nothing.
        Err(_) => true,
        // Each peer synced its ack before sending it. If the parcel is a peer's, any ack of ours in
        // the certificate was synced before we sent it too. If the parcel is ours, an honest peer
        // has acked it, which it could do only after we had synced the parcel and sent it.
        Ok(Receipt::Acked { parcel, .. }) => parcel.acks.signers.len() > 1,
        // The batch may have become final in this very step.
        Ok(Receipt::Listed { .. }) => false,
    }
}

/// A validator's stable storage: an archive of final batches, and a write-ahead log of records.
pub trait Disk {
    /// A failed write or sync.
    type Error;

    /// Makes the writes durable: each kind after the one before, as [`Writes`] lists them. But
    /// [`final_before`](Writes::final_before) speaks only of the archive, and may come any time after that.
    fn sync(&mut self, writes: &Writes) -> Result<(), Self::Error>;
}

/// One step's writes.
#[derive(Clone, Debug, Default)]
pub struct Writes {
    /// The handovers that have just been believed, in order. They are kept for ever.
    pub handovers: Vec<Handover>,
    /// The next final batches for the archive, in order. If the validator has skipped some epochs,
    /// the archive is left without those. A validator also keeps their headers and results beside its
    /// key, with the amendments that they name, until they are anchored. Once both copies are synced, the
    /// batches may be reported and anchored.
    pub batches: Vec<Arc<FinalBatch>>,
    /// The recipes of batches that we may come to sign. They are kept beside the key, and may be synced
    /// in any order with the rest.
    pub recipes: Vec<crate::Recipe>,
    /// Records to append to the write-ahead log. A crash may keep any prefix of them.
    pub records: Vec<Record>,
    /// Once these writes are synced, the write-ahead log may drop any record of an *earlier* step
    /// whose [`Record::epoch`] is `None` or below this epoch, unless the record [is
    /// permanent](Record::is_permanent).
    pub prune_below: Option<Epoch>,
    /// What to change beside the validator's key, because eras have ended.
    pub erasure: Option<Erasure>,
    /// What to record beside the key, and give as [`final_before`](crate::HistorySetup::final_before)
    /// from now on. The archive holds the batch before this epoch.
    pub final_before: Option<Epoch>,
}

impl Writes {
    /// Recipes count as records here, since no other write must come before or after them.
    pub(crate) fn has_only_records(&self) -> bool {
        let is_beside_key = self.erasure.is_some() || self.final_before.is_some();
        self.handovers.is_empty() && self.batches.is_empty() && !is_beside_key
    }
}

/// Ends a key's part in the eras that are over. It is stored with the key, and not in the data
/// folder, so that it holds even if that folder is lost or restored from a backup.
#[derive(Clone)]
pub struct Erasure {
    /// The number to give as [`ended_before`](crate::ProcessSetup::ended_before) from now on.
    pub ended_before: u64,
    /// The shares of coins that no era can need again, which are to be deleted.
    pub shares: Vec<Vec<u8>>,
}

impl std::fmt::Debug for Erasure {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (era, shares) = (self.ended_before, self.shares.len());
        write!(f, "end the eras before {era}, and delete {shares} shares")
    }
}

/// The output of a step, which the shell delivers once the step is synced.
#[derive(Clone, Debug, Default)]
pub struct Output {
    /// Packets for peers, in order. Each step makes at most one for each peer and channel. Losing a
    /// packet costs time, but never safety.
    pub packets: Vec<Envelope>,
    /// Replies for clients.
    pub replies: Vec<Reply>,
    /// How many more of each request's submissions have proved genuine, new and within their quota. So
    /// the shell knows that they wasted no work, long before the reply.
    pub useful: Vec<(Ticket, usize)>,
    /// Peers' requests for batches, which the shell answers from the archive.
    pub serves: Vec<Serve>,
    /// The statements that were [wanted](crate::ShellInput::WantStatement) and are now signed, with their trees.
    pub outcomes: Vec<Outcomes>,
    /// Old batches to store in the archive. Each run is consecutive, and lies in a range that
    /// the shell has reported as [missing](crate::ShellInput::Missing), though it may have been
    /// filled since.
    pub old_batches: Vec<Vec<OldBatch>>,
    /// Questions to ask over HTTP. One may be repeated before it is answered.
    pub queries: Vec<(Server, Query)>,
    /// The peers that may not know of this era, since we do not hear them in it. The shell sends
    /// each of them our [news](tidemark_types::News).
    pub introductions: Vec<(u64, ValidatorId)>,
    /// The muted peers of each era. Their packets will be ignored, so the shell need not decode
    /// them.
    pub muted: BTreeMap<u64, ValidatorSet>,
}

/// An addressed packet.
#[derive(Clone, Debug)]
pub struct Envelope {
    /// The era whose committee the peer is in.
    pub era: u64,
    /// The peer.
    pub to: ValidatorId,
    /// Which of the two channels to the peer carries the packet.
    pub channel: Channel,
    /// What to send.
    pub packet: Packet,
}

impl Envelope {
    /// A message about final batches. It promises nothing, so it carries no signed position.
    pub(crate) fn unsigned(era: u64, to: ValidatorId, message: Message) -> Self {
        Self {
            era,
            to,
            channel: message.channel(),
            packet: Packet {
                position: None,
                messages: vec![message],
            },
        }
    }
}

/// A peer's request for final batches.
#[derive(Clone, Copy, Debug)]
pub struct Serve {
    /// The era whose committee the peer is in.
    pub era: u64,
    /// The peer.
    pub to: ValidatorId,
    /// The first epoch that it lacks.
    pub from: Epoch,
}

impl Serve {
    /// Batches are added to an answer until it has at least this many bytes.
    pub const BYTES: usize = 2 << 20;

    /// Whether an honest peer could have sent all these batches in one answer.
    pub(crate) fn fits(batches: &[Vec<u8>]) -> bool {
        batches
            .split_last()
            .is_none_or(|(_, rest)| !Self::is_full(rest))
    }

    /// Whether an answer has reached its size, so that no more batches are added.
    pub fn is_full(batches: &[Vec<u8>]) -> bool {
        batches.iter().map(Vec::len).sum::<usize>() >= Self::BYTES
    }

    /// Builds the answer from the archive's [compact batches](FinalBatch::to_bytes).
    /// `next_held` gives the first epoch after a given one that the archive holds.
    pub fn answer(
        self,
        mut read: impl FnMut(Epoch) -> Option<Vec<u8>>,
        next_held: impl FnOnce(Epoch) -> Option<Epoch>,
    ) -> Envelope {
        let (mut batches, mut bytes, mut epoch) = (Vec::new(), 0, self.from);
        while bytes < Self::BYTES
            && let Some(batch) = read(epoch)
        {
            bytes += batch.len();
            batches.push(batch);
            epoch = epoch.next();
        }
        let message = if batches.is_empty() {
            Message::NoBatches(self.from, next_held(self.from))
        } else {
            Message::Batches(batches)
        };
        Envelope::unsigned(self.era, self.to, message)
    }
}

/// A snapshot of a validator's state, for the API and the metrics.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MachineStatus {
    /// Which validator this is.
    pub validator: ValidatorId,
    /// Whether it is serving yet and, if not, why.
    pub phase: Phase,
    /// Whether it is in two-way contact with a quorum of serving validators, counting itself.
    pub quorum: bool,
    /// Whether receipts cannot be expected of that quorum, since disks have stalled or acks are overdue.
    pub is_stalled: bool,
    /// Whether it may lack more than the newest batch: others are further ahead, or it has yet to hear
    /// a quorum afresh after a pause or a cut.
    pub behind: bool,
    /// Whether it is [on trial](crate::Tuning::is_on_trial), although more than f peers say that they
    /// are not. It should then complete its upgrade, since no quorum could go back.
    pub is_left_on_trial: bool,
    /// Whether each peer last said that it is in contact with every member.
    pub peers_reach_all: bool,
    /// Whether its lane is closed in every open epoch, so that it must refuse new submissions.
    pub is_shut: bool,
    /// The first epoch that is not final here.
    pub next_epoch: Epoch,
    /// Whether it has signed a batch for that epoch, which may therefore be final elsewhere.
    pub has_signed: bool,
    /// The epoch in progress, by its corrected clock.
    pub clock_epoch: Epoch,
    /// What it adds to its wall clock to match its peers'. This is zero unless the wall clock is
    /// badly wrong.
    pub clock_correction_ms: i64,
    /// How long a quorum of its peers may take to answer, before that counts as slow.
    pub patience_ms: u64,
    /// The open epochs.
    pub open: Vec<Terms>,
    /// How many clients' submissions await an answer.
    pub waiting: usize,
    /// How long a submission that came now would queue.
    pub queues: Queues,
    /// In an outage, its own signed refusal and those of its peers.
    pub refusals: Vec<SignedRefusal>,
    /// Every other validator.
    pub peers: Vec<MachinePeerStatus>,
}

impl MachineStatus {
    /// Whether its lane may carry no submissions now, because it has forked.
    pub fn is_barred(&self) -> bool {
        let present = self.open.iter().find(|it| it.epoch >= self.clock_epoch);
        let terms = present.or(self.open.last());
        terms.is_some_and(|it| it.barred.contains(self.validator))
    }

    /// Whether the chain is ahead of the clock, so that no open epoch takes submissions yet. That
    /// happens when most validators' clocks have been ahead together, and are then put right.
    pub fn is_early(&self) -> bool {
        let first = self.open.first();
        first.is_some_and(|it| it.epoch > self.clock_epoch.next())
    }
}

/// What this validator knows about one peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MachinePeerStatus {
    /// The peer.
    pub validator: ValidatorId,
    /// Whether we have a recent heartbeat from the peer, which says that the peer hears us too.
    pub reachable: bool,
    /// Whether it has lately sent something that no honest validator sends, and is being ignored.
    pub muted: bool,
    /// The usual round trip to it, once that has been measured.
    pub round_trip_ms: Option<u64>,
    /// The phase that it last reported.
    pub phase: Option<Phase>,
    /// The newest protocol version that it last said it supports.
    pub version: Option<u32>,
    /// The first epoch that it last reported as not final.
    pub next_epoch: Epoch,
    /// How many submissions of our lane it is not known to hold yet.
    pub backlog: u32,
    /// The validator that is sending us this peer's lane. That is the peer itself, unless its
    /// stream has fallen behind and we are pulling the lane from another.
    pub lane_source: ValidatorId,
}

#[cfg(test)]
mod tests {
    use tidemark_types::{AckedParcel, Acks, RefusalCode};

    use super::*;
    use crate::Stage;
    use crate::fixtures::{Network, claim, no_signatures};
    use crate::ledger::Ledger;
    use crate::reduce::gap;
    use crate::urgency::Closings;

    #[test]
    fn a_batch_overtakes_waiting_records_only_if_the_seat_was_serving_and_signed_nothing() {
        let (net, mut closings) = (Network::new(), Closings::default());
        let batches = Vec::from_iter(net.batches(1).into_iter().map(Arc::new));
        let mut is_overtaken = |event: Option<Event>| {
            let records = vec![Record::first_start()];
            let urgency =
                closings.judge(0, (&net.genesis, Epoch(0)), 0, (event.as_slice(), &records));
            let writes = Writes {
                records,
                ..Writes::default()
            };
            let mut earlier = Unsynced {
                writes,
                output: Output::default(),
                urgency,
            };
            let writes = Writes {
                batches: batches.clone(),
                ..Writes::default()
            };
            earlier
                .absorb(Unsynced::new(writes, Output::default()))
                .is_none()
        };
        for (event, expected) in [
            (None, false),
            (Some(Event::Phase(Phase::Serving)), false),
            (None, true),
            (Some(Event::Stage(Epoch(0), Stage::Agreed)), false),
            (Some(Event::Stage(Epoch(0), Stage::Signed)), false),
            (None, true),
            (Some(Event::Phase(Phase::Recovering)), false),
            (None, false),
        ] {
            assert_eq!(is_overtaken(event), expected, "{event:?}");
        }
    }

    #[test]
    fn only_refusals_and_receipts_that_peers_have_acked_may_leave_before_the_sync() {
        let net = Network::new();
        let parcel = net.parcel(None, &[claim(0, 0, 1)]);
        let acked_by = |count| {
            let signers = (0..count).map(ValidatorId).collect();
            let acks = Acks {
                signers,
                signatures: Vec::new(),
                checkers: signers,
            };
            let (submission, header) = (parcel.submissions.at(0), *parcel.header());
            let parcel = Arc::new(AckedParcel { header, acks });
            Ok(Receipt::Acked {
                submission,
                index: 0,
                path: Vec::new(),
                parcel,
            })
        };
        let ledger = Ledger::new(&net.genesis);
        let batch = gap(Epoch(0), ledger.previous(), ledger.schedule().clone());
        let (batch, claim) = (batch.with_signatures(no_signatures()), claim(0, 0, 1));
        let proof = batch.prove_entry(&claim).unwrap();
        let listed = Ok(Receipt::Listed {
            claim,
            proof,
            batch: batch.signed,
        });
        let refused = Err(RefusalCode::BadSignature.into());

        let answers = [
            vec![acked_by(3), refused],
            vec![acked_by(1)],
            vec![acked_by(3), listed],
        ];
        let reply = |(ticket, answers)| Reply {
            ticket: Ticket(ticket),
            answers,
        };
        let replies = (0..).zip(answers).map(reply).collect();
        let mut step = Unsynced::new(
            Writes::default(),
            Output {
                replies,
                ..Output::default()
            },
        );
        let settled: Vec<_> = step
            .take_settled_replies()
            .iter()
            .map(|it| it.ticket)
            .collect();
        assert_eq!((settled, step.output.replies.len()), (vec![Ticket(0)], 2));
    }
}
