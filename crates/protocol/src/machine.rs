//! The boundary between the protocol and whatever runs it.
//!
//! The shell feeds [`Input`]s in, takes a [`Step`] out, and carries it out. All that a step would
//! say to the world is locked inside [`Unsynced`], which opens only by syncing the step's writes.
//! So nothing leaves before what it depends on is on disk, and syncs come in groups.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_types::{
    Claim, Epoch, Evidence, FinalBatch, Genesis, JamProof, Receipt, Refusal, SignedAmendment,
    Submission, Terms, ValidatorId, ValidatorSet,
};

use crate::{Channel, Done, Event, Job, Message, OldBatch, Packet, Phase, Record};

/// What a shell drives: a [`Validator`](crate::Validator), or in tests a liar built around one.
pub trait Machine: Send {
    /// Takes in one input. Its effects appear in the next step.
    fn handle(&mut self, now: Now, input: Input);

    /// Does everything that has become possible. The next step may be taken before this one is
    /// synced, but steps must be synced, and their output released, in order.
    fn step(&mut self, now: Now) -> Step;

    /// How the validator stands. Ask straight after a step, and show nobody the answer until that
    /// step is synced, or it runs ahead of the disk.
    fn status(&self, now: Now) -> MachineStatus;

    /// Whether a parcel of an open epoch carries this claim.
    fn holds(&self, claim: &Claim) -> bool;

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

    fn holds(&self, claim: &Claim) -> bool {
        (**self).holds(claim)
    }

    fn evidence(&self) -> Vec<Evidence> {
        (**self).evidence()
    }
}

/// The time, by two clocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Now {
    /// Milliseconds since the Unix epoch. It decides cutoffs, and may jump or be wrong.
    pub unix_ms: u64,
    /// Milliseconds since any fixed moment. It times waits, and never goes back.
    pub steady_ms: u64,
}

/// Something that happens to a validator.
#[derive(Debug)]
pub enum Input {
    /// A packet came from an authenticated peer.
    Packet(ValidatorId, Packet),
    /// A peer sent bytes that [`Message::decode`] refuses.
    Malformed(ValidatorId),
    /// A connection to a peer is new, so earlier packets may have been lost.
    Connected(ValidatorId),
    /// A client wants receipts. Every request gets exactly one [`Reply`].
    Submit(Request),
    /// The archive lacks the old batches that begin at each of these few epochs, or cannot read them.
    /// An epoch is wanted until the next such input, or until its batch is in [`Output::old_batches`].
    WantOldBatches(Vec<Epoch>),
    /// Somebody has handed in an amendment. If it is taken, a [`Record::Amendment`] is written.
    Amendment(Arc<SignedAmendment>),
    /// A final header names this amendment, and someone else writes it.
    Applied(Arc<SignedAmendment>),
    /// A job has been run.
    Done(Done),
    /// These batches are final, and someone else writes them. Any that are here already are ignored.
    Final(Vec<Arc<FinalBatch>>),
    /// More eras are known. The genesis still dereferences to this validator's.
    Eras(Arc<Genesis>),
}

/// Matches a reply to its request. The shell never uses one twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub u64);

/// A client's submissions.
#[derive(Clone, Debug)]
pub struct Request {
    /// Comes back in the reply.
    pub ticket: Ticket,
    /// Unchecked submissions.
    pub submissions: Vec<Submission>,
    /// The client says that it has sent these to this validator only.
    pub sole: bool,
}

/// The answer to a request.
#[derive(Clone, Debug)]
pub struct Reply {
    /// The request's ticket.
    pub ticket: Ticket,
    /// One for each submission, in order.
    pub answers: Vec<Result<Receipt, Refusal>>,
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

/// Output that may not leave yet.
#[must_use]
#[derive(Debug)]
pub struct Unsynced {
    writes: Writes,
    output: Output,
}

impl Unsynced {
    /// Holds `output` back until `writes` are synced.
    pub fn new(writes: Writes, output: Output) -> Self {
        Self { writes, output }
    }

    /// The writes and the output, for [`Seats`](crate::Seats) to share out among one turn's steps.
    pub(crate) fn parts(&mut self) -> (&mut Writes, &mut Output) {
        (&mut self.writes, &mut self.output)
    }

    /// Whether there is anything to sync.
    pub fn has_writes(&self) -> bool {
        !self.writes.batches.is_empty() || !self.writes.records.is_empty()
    }

    /// Gives up the replies that rest on nothing unsynced, so that they need not wait for a slow disk.
    pub fn take_settled_replies(&mut self) -> Vec<Reply> {
        self.output
            .replies
            .extract_if(.., |reply| reply.answers.iter().all(is_settled))
            .collect()
    }

    /// Takes in the next step, so that one sync serves both, or gives it back if they must stay apart.
    ///
    /// Batches reach the disk before records, so a step with batches, or one that prunes, never
    /// joins earlier steps. A crash then leaves only what it could have left had each step been
    /// synced alone. Nor do writes join a step that has none, whose output they would hold up.
    #[must_use]
    pub fn absorb(&mut self, later: Self) -> Option<Self> {
        let only_records = later.writes.batches.is_empty() && later.writes.prune_below.is_none();
        if !only_records || (later.has_writes() && !self.has_writes()) {
            return Some(later);
        }
        let Output {
            packets,
            replies,
            serves,
            old_batches,
            muted,
        } = later.output;
        self.output.old_batches.extend(old_batches);
        self.output.muted.extend(muted);
        self.writes.records.extend(later.writes.records);
        self.output.packets.extend(packets);
        self.output.replies.extend(replies);
        self.output.serves.extend(serves);
        None
    }

    /// Syncs the writes, and only then gives up the output. After an error the validator must stop.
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
        // Each peer synced its ack before sending it. So did we, if the parcel is a peer's. If it is
        // ours, an honest peer has acked it, which it could do only after we had synced and sent it.
        Ok(Receipt::Acked { parcel, .. }) => parcel.acks.signers.len() > 1,
        // The batch may have become final in this very step.
        Ok(Receipt::Listed { .. }) => false,
    }
}

/// A validator's stable storage: an archive of final batches, and a write-ahead log of records.
pub trait Disk {
    /// A failed write or sync.
    type Error;

    /// Makes the writes durable: the batches first, and only then the records.
    fn sync(&mut self, writes: &Writes) -> Result<(), Self::Error>;
}

/// One step's writes.
#[derive(Clone, Debug, Default)]
pub struct Writes {
    /// The next final batches, in order, for the archive. If the validator has skipped some epochs,
    /// they leave a gap there. Once synced they may be reported and anchored.
    pub batches: Vec<Arc<FinalBatch>>,
    /// For the write-ahead log. A crash may keep any prefix of them.
    pub records: Vec<Record>,
    /// Once these writes are synced, the write-ahead log may drop any record of an *earlier* step whose
    /// [`Record::epoch`] is below this one, or none, unless it [is permanent](Record::is_permanent).
    pub prune_below: Option<Epoch>,
}

/// What a synced step says to the world.
#[derive(Clone, Debug, Default)]
pub struct Output {
    /// For peers, in order: from each step, at most one for each peer and channel.
    /// Any may be dropped, at a cost in time.
    pub packets: Vec<Envelope>,
    /// For clients.
    pub replies: Vec<Reply>,
    /// For peers that are behind, from the archive.
    pub serves: Vec<Serve>,
    /// For the archive: runs of consecutive batches, each of which begins at an epoch that was wanted.
    pub old_batches: Vec<Vec<OldBatch>>,
    /// By era, the peers whose packets will be ignored for now, and so need not be decoded.
    pub muted: BTreeMap<u64, ValidatorSet>,
}

/// An addressed packet.
#[derive(Clone, Debug)]
pub struct Envelope {
    /// The era whose committee the peer is in.
    pub era: u64,
    /// The peer.
    pub to: ValidatorId,
    /// Which of the connections to it.
    pub channel: Channel,
    /// What to send.
    pub packet: Packet,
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
    /// An answer grows until it has this many bytes.
    const BYTES: usize = 2 << 20;

    /// Whether these are no more batches than an answer holds.
    pub(crate) fn fits(batches: &[Vec<u8>]) -> bool {
        batches
            .split_last()
            .is_none_or(|(_, rest)| !Self::is_full(rest))
    }

    pub(crate) fn is_full(batches: &[Vec<u8>]) -> bool {
        batches.iter().map(Vec::len).sum::<usize>() >= Self::BYTES
    }

    /// Builds the answer from the archive's [compact batches](FinalBatch::to_bytes).
    pub fn answer(self, mut read: impl FnMut(Epoch) -> Option<Vec<u8>>) -> Envelope {
        let (mut batches, mut bytes, mut epoch) = (Vec::new(), 0, self.from);
        while bytes < Self::BYTES
            && let Some(batch) = read(epoch)
        {
            bytes += batch.len();
            batches.push(batch);
            epoch = epoch.next();
        }
        let message = if batches.is_empty() {
            Message::NoBatches(self.from)
        } else {
            Message::Batches(batches)
        };
        let packet = Packet {
            position: None,
            messages: vec![message],
        };
        Envelope {
            era: self.era,
            to: self.to,
            channel: Channel::Bulk,
            packet,
        }
    }
}

/// How a validator stands.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MachineStatus {
    /// Which validator this is.
    pub validator: ValidatorId,
    /// How far it is from taking part.
    pub phase: Phase,
    /// Whether it and a quorum of serving validators hear each other.
    pub quorum: bool,
    /// Whether f + 1 peers are more than one batch ahead of it.
    pub behind: bool,
    /// The first epoch that is not final here.
    pub next_epoch: Epoch,
    /// The epoch in progress, by its corrected clock.
    pub clock_epoch: Epoch,
    /// What it adds to its own clock to follow its peers'. Zero unless its clock is badly wrong.
    pub clock_correction_ms: i64,
    /// The open epochs.
    pub open: Vec<Terms>,
    /// How many clients' submissions await an answer.
    pub waiting: usize,
    /// Proof that the whole mesh is overloaded, if it is.
    pub jam: Option<JamProof>,
    /// Every other validator.
    pub peers: Vec<MachinePeerStatus>,
}

/// How a peer looks from here.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MachinePeerStatus {
    /// The peer.
    pub validator: ValidatorId,
    /// Whether it was heard from just now, and says that it hears us.
    pub reachable: bool,
    /// Whether it has lately sent something that no honest validator sends, and is being ignored.
    pub muted: bool,
    /// The usual round trip to it, once that has been measured.
    pub round_trip_ms: Option<u64>,
    /// The phase that it last reported.
    pub phase: Option<Phase>,
    /// The newest version of the protocol that it last said it speaks.
    pub version: Option<u32>,
    /// The first epoch that it last reported as not final.
    pub next_epoch: Epoch,
    /// How many submissions of our lane it is not known to hold yet.
    pub backlog: u32,
    /// Who is sending us its lane: the peer itself, unless its stream has fallen behind.
    pub lane_source: ValidatorId,
}

#[cfg(test)]
mod tests {
    use tidemark_types::{AckedParcel, Acks, RefusalCode};

    use super::*;
    use crate::fixtures::{Network, claim, no_signatures};
    use crate::ledger::Ledger;
    use crate::reduce::gap;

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
            let (submission, header) = (parcel.submissions[0], *parcel.header());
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
