//! The events that a validator reports for logs, metrics and tests. They are only reports: the
//! validator never reads them to make a decision.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tidemark_admission::Sign;
use tidemark_types::{Epoch, ValidatorId};

/// Something worth a log line or a count.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    /// The validator entered a phase.
    Phase(Phase),
    /// A peer did something that no honest validator does.
    Fault(ValidatorId, Fault),
    /// There is new evidence that this lane forked in this epoch.
    Forked(ValidatorId, Epoch),
    /// The wall clock is far from the peers' clocks, so the validator now adds this many
    /// milliseconds to it. Zero means that the wall clock is right again.
    ClockCorrected(i64),
    /// The validator reached a stage of an epoch.
    Stage(Epoch, Stage),
    /// This sign of strain showed, for the first time in this second.
    Strained(Sign),
    /// A rare path was taken.
    Mark(Mark),
}

/// The phases that a validator goes through between starting and taking part.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// It is asking its peers whether its disk is current.
    Starting,
    /// Its disk is current, and it is fetching the batches that it missed.
    CatchingUp,
    /// Its disk was empty, old or damaged, so it is sitting out every epoch in which it might
    /// already have acted.
    Recovering,
    /// It packs, acks and votes.
    Serving,
}

/// The stages that a validator passes through between an epoch's cutoff and its final batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    /// This validator's lane is closed.
    Closed,
    /// Its digest is sealed.
    Sealed,
    /// The common subset is agreed, and the validator holds every parcel that it lists.
    Agreed,
    /// The batch is reduced and signed.
    Signed,
}

/// A peer's misbehaviour.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
#[allow(missing_docs, reason = "each message is the documentation")]
pub enum Fault {
    #[error("sent a parcel that does not match its header, or has a bad signature")]
    ForgedParcel,
    #[error("sent a parcel that breaks its lane's rules")]
    InvalidParcel,
    #[error("sent a message that is larger than its kind can be, or cannot be decoded")]
    Malformed,
    #[error("sent an ack that does not verify")]
    BadAck,
    #[error("sent a digest that is malformed or not its owner's")]
    BadDigest,
    #[error("sent a ballot that is malformed")]
    MalformedBallot,
    #[error("sent a ballot that goes against one that it sent before")]
    ContradictoryBallot,
    #[error("sent a signed echo that does not verify")]
    BadEndorsement,
    #[error("sent a coin share that does not verify")]
    BadCoinShare,
    #[error("sent a batch signature that does not verify")]
    BadBatchSignature,
    #[error("sent a batch or a position that does not verify")]
    BadHistory,
    #[error("sent an amendment that is not valid, or not the one that was asked for")]
    BadAmendment,
    #[error("sent a signed refusal that does not verify")]
    BadRefusal,
}

/// A rare path through the code. Tests count marks to prove that they reached those paths.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Mark {
    /// A parcel was lost on its way, and its owner's stream was rewound.
    Rewound,
    /// An owner's stream fell behind, and was paused while its lane was pulled from others.
    StreamPaused,
    /// Part of a lane was not acked yet, because too much of the lane had no certificate.
    TailHeldBack,
    /// A parcel that was held turned out to have a forged submission.
    ForgeryFound,
    /// Too few of the peers that were asked to check a parcel did so, and everyone was asked.
    CheckersFailed,
    /// A missing parcel was pulled from a peer.
    Pulled,
    /// A parcel on another branch of a forked lane was fetched, because a digest lists it.
    ForkFetched,
    /// The agreed digests listed both branches of a fork.
    ForkAgreed,
    /// A batch barred a lane.
    Barred,
    /// A parcel may have missed its quorum at the cutoff, so its submissions were packed again in a
    /// later epoch.
    Repacked,
    /// A submission was left to take its receipt from another lane's parcel, which holds a copy.
    Borrowed,
    /// A submission waited for another lane to pack it, because its client may have sent it to
    /// several validators at once.
    Deferred,
    /// A digest was sealed without a quorum of closed lanes.
    SealedAlone,
    /// A digest said that its epoch may have lost votes.
    EpochTroubled,
    /// Agreements were so slow that an epoch was opened beyond the first `window`.
    Widened,
    /// READY was sent because enough peers had sent READY, without a quorum of ECHOs.
    ReadyAmplified,
    /// A quorum promised never to echo some pick, so that pick was rejected.
    PickAbandoned,
    /// The favourite's pick lost, or was about to.
    FavouriteSkipped,
    /// A BVAL was relayed for a round that the validator had already left.
    LateBvalRelay,
    /// A binary agreement went past the rounds whose coins are fixed, and used the common coin.
    RealCoin,
    /// A coin's shares did not combine, and were checked one by one.
    BadCoinShare,
    /// An empty batch was made for a gap.
    Gap,
    /// A final batch was taken from a peer or a server.
    CaughtUp,
    /// The validator skipped ahead to a recent batch, and left earlier ones missing from its
    /// archive.
    Skipped,
    /// Old batches were fetched, in place of missing or damaged ones.
    Backfilled,
    /// The validator found that its disk was empty, old or damaged.
    Forgot,
    /// An epoch was opened with a new membership.
    Amended,
    /// A final header named amendments that had to be fetched.
    AmendmentsFetched,
    /// A submitter was refused, because it had overspent its allowance in earlier epochs.
    InDebt,
}
