//! What validators say to each other. Any message may be lost, repeated or overtaken.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tidemark_types::{Epoch, Hash, Height, Parcel, Quorum, Signature, SignedHeader, ValidatorId};

use crate::subset::Ballot;
use crate::{Phase, SignedDigest, SignedPosition, Tip};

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
    /// How far the sender's journal was synced when these messages were released.
    pub position: Option<SignedPosition>,
    /// The messages.
    pub messages: Vec<Message>,
}

impl Packet {
    /// How many copies of submissions it carries.
    pub fn deliveries(&self) -> usize {
        self.messages.iter().flat_map(Message::parcels).map(|parcel| parcel.submissions.len()).sum()
    }
}

/// One thing said to a peer.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// How the sender stands, a few times a second.
    Heartbeat(Box<Heartbeat>),

    /// The next parcel of the sender's own lane.
    Parcel(Arc<Parcel>),
    /// Asks for parcels that never came.
    Pull(Box<Pull>),
    /// Answers a pull with consecutive parcels.
    Pulled(Box<Pull>, Vec<Arc<Parcel>>),

    /// The sender's ack for a parcel of the receiver's lane.
    Ack(Epoch, Height, Signature),
    /// Asks again for the receiver's ack for a parcel of the sender's lane.
    AskAck(Epoch, Height),
    /// Asks for a quorum of acks for a parcel of the receiver's lane.
    AskQuorum(Epoch, Height),
    /// A quorum of acks for a parcel of the sender's lane.
    Quorum(Epoch, Height, Quorum),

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
}

impl Message {
    /// The connection that it travels on.
    pub fn channel(&self) -> Channel {
        match self {
            Self::Parcel(_) | Self::Pulled(..) | Self::Batches(_) => Channel::Bulk,
            _ => Channel::Control,
        }
    }

    /// The open epoch that it belongs to, if it belongs to one.
    pub fn epoch(&self) -> Option<Epoch> {
        match self {
            Self::Parcel(parcel) => Some(parcel.header().epoch),
            Self::Pull(pull) | Self::Pulled(pull, _) => Some(pull.epoch),
            Self::Digest(signed) => Some(signed.digest.epoch),
            Self::Ack(epoch, ..)
            | Self::AskAck(epoch, _)
            | Self::AskQuorum(epoch, _)
            | Self::Quorum(epoch, ..)
            | Self::AskDigest(epoch, _)
            | Self::Ballot(epoch, _) => Some(*epoch),
            Self::Heartbeat(_)
            | Self::BatchSignatures(_)
            | Self::AskBatches(_)
            | Self::Batches(_)
            | Self::Recall(_)
            | Self::Recalled(_) => None,
        }
    }

    /// The parcels that it carries.
    pub fn parcels(&self) -> &[Arc<Parcel>] {
        match self {
            Self::Parcel(parcel) => std::slice::from_ref(parcel),
            Self::Pulled(_, parcels) => parcels,
            _ => &[],
        }
    }
}

/// How a validator stands.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Heartbeat {
    /// How far it is from taking part.
    pub phase: Phase,
    /// The first epoch that is not final there.
    pub next_epoch: Epoch,
    /// For each open epoch in which it holds anything, how many parcels of each lane.
    pub lanes: Vec<(Epoch, Vec<u32>)>,
    /// For each of those epochs, how far each lane is free of forgeries.
    pub clean: Vec<(Epoch, Vec<Option<Tip>>)>,
    /// Its clock, uncorrected.
    pub unix_ms: u64,
    /// How far ahead of that clock the receiver's last heartbeat seemed; none if none came lately.
    pub your_lead_ms: Option<i64>,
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
