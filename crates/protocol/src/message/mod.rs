//! What validators say to each other. Any message may be lost, repeated or overtaken.

mod size;

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tidemark_types::{
    Ack, Acks, Epoch, Hash, Height, MissingAmendments, Parcel, Signature, SignedAmendment,
    SignedHeader, ValidatorId,
};

use crate::subset::Ballot;
use crate::{Phase, Proposal, SignedDigest, SignedPosition, Tip};

/// The two connections to each peer, which keep votes from queueing behind parcels.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Channel {
    /// Everything small and urgent.
    Control,
    /// Parcels and batches.
    Bulk,
}

/// What one step sends to one peer on one channel.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Packet {
    /// How far the sender's write-ahead log was synced when these messages were released.
    pub position: Option<SignedPosition>,
    /// The messages.
    pub messages: Vec<Message>,
}

impl Packet {
    /// How many copies of submissions it carries.
    pub fn deliveries(&self) -> usize {
        self.messages
            .iter()
            .flat_map(Message::parcels)
            .map(|parcel| parcel.submissions.len())
            .sum()
    }
}

/// One thing said to a peer.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// How the sender stands, a few times a second.
    Heartbeat(Box<Heartbeat>),

    /// The next parcel of the sender's own lane.
    Parcel(Arc<Parcel>, Push),
    /// Says that the sender has pushed all its parcels before this one. It travels behind them, so a
    /// receiver that lacks one knows that it was lost, and is not merely slow.
    Pushed(Cursor),
    /// Asks the receiver to push its lane again from here.
    Rewind(Cursor),
    /// Asks for parcels that their owner has not delivered.
    Pull(Box<Pull>),
    /// Answers a pull with consecutive parcels, all known to be valid.
    Pulled(Box<Pull>, Vec<Arc<Parcel>>),

    /// The sender's ack for a parcel of the receiver's lane.
    Ack(Epoch, Height, Ack),
    /// Asks the receiver to check a parcel of the sender's lane, and to ack it as valid.
    AskAck(Epoch, Height),
    /// Asks for a quorum of acks for a parcel of the receiver's lane.
    AskQuorum(Epoch, Height),
    /// A quorum of acks for a parcel of the sender's lane.
    Quorum(Epoch, Height, Acks),

    /// The sender's digest, or one that the receiver asked for.
    Digest(Arc<SignedDigest>),
    /// Asks for a digest by its hash.
    AskDigest(Epoch, Hash),
    /// Votes on an epoch's common subset.
    Ballot(Epoch, Box<Ballot>),

    /// The sender's signature on a batch header's hash, or on those of a run of gaps.
    BatchSignatures(Arc<[(Hash, Signature)]>),
    /// Asks for the final batches from this epoch on.
    AskBatches(Epoch),
    /// Consecutive final batches, each in its compact form.
    Batches(Vec<Vec<u8>>),

    /// Asks what the receiver remembers of the sender. The number is new at every start.
    Recall(u64),
    /// Answers a recall.
    Recalled(Box<Recalled>),

    /// The amendments that are pending with the sender, one of each kind at most.
    Proposals(Vec<Proposal>),
    /// Asks for an amendment by its hash, and for some of those before it.
    AskAmendments(MissingAmendments),
    /// The amendment with this hash, and then those before it.
    Amendments(Hash, Vec<Arc<SignedAmendment>>),

    /// The sender is overloaded in this second of Unix time, and signs that it is.
    Jammed(u64, Signature),

    /// Answers a request for batches: the sender's archive lacks this epoch, or cannot read it.
    NoBatches(Epoch),
}

/// Something that a peer makes us spend.
#[derive(Clone, Copy)]
pub(crate) enum Cost {
    /// Time on the voting thread.
    Micros(u64),
    /// The uplink, for so many submissions that it asks to be sent.
    Submissions(u64),
    /// The disk and the uplink, for one answer from the archive.
    Batches,
}

impl Message {
    /// The most batch signatures in one message.
    pub(crate) const MOST_SIGNATURES: usize = 2048;

    /// The connection that it travels on.
    pub fn channel(&self) -> Channel {
        match self {
            Self::Parcel(..)
            | Self::Pushed(_)
            | Self::Pulled(..)
            | Self::Batches(_)
            | Self::Amendments(..)
            | Self::NoBatches(_) => Channel::Bulk,
            _ => Channel::Control,
        }
    }

    /// The open epoch that it belongs to, if it belongs to one.
    pub fn epoch(&self) -> Option<Epoch> {
        match self {
            Self::Parcel(parcel, _) => Some(parcel.header().epoch),
            Self::Pushed(cursor) | Self::Rewind(cursor) => Some(cursor.epoch),
            Self::Pull(pull) | Self::Pulled(pull, _) => Some(pull.epoch),
            Self::Digest(signed) => Some(signed.digest.epoch),
            Self::Ack(epoch, ..)
            | Self::AskAck(epoch, _)
            | Self::AskQuorum(epoch, _)
            | Self::Quorum(epoch, ..)
            | Self::AskDigest(epoch, _)
            | Self::Ballot(epoch, _) => Some(*epoch),
            Self::Heartbeat(_)
            | Self::Jammed(..)
            | Self::BatchSignatures(_)
            | Self::AskBatches(_)
            | Self::Batches(_)
            | Self::Proposals(_)
            | Self::AskAmendments(_)
            | Self::Amendments(..)
            | Self::NoBatches(_)
            | Self::Recall(_)
            | Self::Recalled(_) => None,
        }
    }

    /// The parcels that it carries.
    pub fn parcels(&self) -> &[Arc<Parcel>] {
        match self {
            Self::Parcel(parcel, _) => std::slice::from_ref(parcel),
            Self::Pulled(_, parcels) => parcels,
            _ => &[],
        }
    }

    /// The most that reading it can cost the voting thread.
    ///
    /// What honest peers send seldom is priced well above its work, so that a liar gets less of it.
    /// The workers' time is not priced, since the [queue](crate::check_queue) shares it out evenly.
    pub(crate) fn cost(&self) -> Cost {
        Cost::Micros(match self {
            Self::Recall(_) | Self::Recalled(_) => 2000,
            Self::Amendments(..) => 10_000,
            Self::AskAmendments(_) => 2000,
            Self::Proposals(_) => 50,
            Self::Jammed(..) => 1000,
            Self::Quorum(_, _, acks) => 20 * acks.signatures.len() as u64,
            // A coin share is checked once, however often an honest peer repeats it.
            Self::Ballot(_, ballot) => ballot.cost_us().min(10_000),
            Self::BatchSignatures(signatures) => 100 + 2 * signatures.len() as u64,
            Self::Digest(_) | Self::AskAck(..) | Self::Pull(_) | Self::Pulled(..) => 200,
            Self::Parcel(..) | Self::AskQuorum(..) | Self::AskDigest(..) => 100,
            Self::Heartbeat(_) | Self::Ack(..) | Self::Pushed(_) | Self::Rewind(_) => 50,
            Self::AskBatches(_) | Self::Batches(_) | Self::NoBatches(_) => 50,
        })
    }
}

/// How a validator stands.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Heartbeat {
    /// How far it is from taking part.
    pub phase: Phase,
    /// The newest version of the protocol that its program speaks.
    pub version: u32,
    /// The first epoch that is not final there.
    pub next_epoch: Epoch,
    /// Its clocks.
    pub ping: Ping,
    /// What it holds of each open epoch in which it holds anything.
    pub holdings: Vec<Holding>,
}

/// The part of a heartbeat that measures the round trip, and the sender's wall clock.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Ping {
    /// A number that the receiver sends back in its echo.
    pub stamp: u64,
    /// The sender's wall clock, uncorrected.
    pub unix_ms: u64,
    /// None if the sender has not heard the receiver lately.
    pub echo: Option<Echo>,
}

/// Answers the receiver's last ping.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Echo {
    /// That ping's stamp.
    pub stamp: u64,
    /// How long ago it came.
    pub held_ms: u64,
}

/// What a validator holds of one epoch. Each height is that of the first parcel not included.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Holding {
    /// The epoch.
    pub epoch: Epoch,
    /// How far it knows each lane to be valid, and so can answer pulls.
    pub valid: Vec<Height>,
    /// How far it has stored each lane. For the receiver's own, this is credit to push more.
    pub stored: Vec<Height>,
    /// How far it has acked the receiver's lane. Acks travel ahead of the heartbeat, so any that the
    /// receiver lacks were lost.
    pub acked: Height,
    /// It is pulling the receiver's lane from others, and wants no pushes until the lane closes.
    pub paused: bool,
}

/// What goes with a pushed parcel.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Push {
    /// How many times the stream to this receiver has been rewound.
    pub rewinds: u32,
    /// The owner asks this receiver to check the submissions, and to ack the parcel as valid.
    pub check: bool,
}

/// A place in the stream of one lane to one receiver.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Cursor {
    /// The epoch.
    pub epoch: Epoch,
    /// How many times the stream had been rewound. Everything that follows a loss shows the same
    /// gap, and this count lets the owner rewind only once for it.
    pub rewinds: u32,
    /// The next parcel.
    pub height: Height,
}

/// A request for a stretch of one lane.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Pull {
    /// The epoch.
    pub epoch: Epoch,
    /// The lane.
    pub lane: ValidatorId,
    /// The chain that ends in this parcel; if none, whichever chain the holder follows.
    pub tip: Option<Tip>,
    /// The first height to send.
    pub from: Height,
}

impl Pull {
    /// An answer grows until it has this many submissions,
    pub const MOST_SUBMISSIONS: usize = 16_384;
    /// or this many parcels.
    pub const MOST_PARCELS: usize = 256;

    /// Whether an answer is as large as answers get, so that there may be more.
    pub(crate) fn is_full(answer: &[Arc<Parcel>]) -> bool {
        let submissions: usize = answer.iter().map(|parcel| parcel.submissions.len()).sum();
        answer.len() >= Self::MOST_PARCELS || submissions >= Self::MOST_SUBMISSIONS
    }

    /// Whether parcels are the unbroken stretch that was asked for, and no larger than an answer.
    pub(crate) fn is_answered_by(&self, parcels: &[Arc<Parcel>]) -> bool {
        let headers = parcels.iter().map(|parcel| parcel.header());
        let places = headers.map(|header| (header.epoch, header.lane, u64::from(header.height.0)));
        let asked = (u64::from(self.from.0)..).map(|height| (self.epoch, self.lane, height));
        parcels
            .split_last()
            .is_some_and(|(_, rest)| !Self::is_full(rest))
            && places.eq(asked.take(parcels.len()))
            && parcels
                .windows(2)
                .all(|pair| pair[1].header().previous == pair[0].header().hash())
    }
}

/// What a validator remembers for a peer that is starting.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Recalled {
    /// The number in the question, so that an old answer cannot pass for a new one.
    pub nonce: u64,
    /// The asker's last position in each of its last two incarnations.
    pub positions: [Option<SignedPosition>; 2],
    /// The highest final batch here.
    pub latest: Option<Arc<SignedHeader>>,
    /// The answerer has itself forgotten, so its silence about a position proves nothing.
    pub forgotten: bool,
}
