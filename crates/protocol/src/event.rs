//! What a validator reports about itself, for logs, metrics and tests. Nothing here changes what it does.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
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
    /// The local clock is far from the peers'. The validator now adds this many milliseconds to it.
    ClockCorrected(i64),
    /// The validator reached a stage of an epoch.
    Stage(Epoch, Stage),
    /// A rare path was taken.
    Mark(Mark),
}

/// How far a validator is from taking part.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// It is asking its peers whether its disk is current.
    Starting,
    /// Its disk is current, and it is fetching the batches that it missed.
    CatchingUp,
    /// It has forgotten something, and is sitting out every epoch that it might have touched.
    Recovering,
    /// It packs, acks and votes.
    Serving,
}

/// The stages between an epoch's cutoff and its final batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    /// This validator's lane is closed.
    Closed,
    /// Its digest is sealed.
    Sealed,
    /// The common subset is agreed, and all that it lists is held.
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
    #[error("said that it is jammed, with a signature that does not verify")]
    BadJamSignature,
    #[error("sent a coin share that does not verify")]
    BadCoinShare,
    #[error("sent a batch signature that does not verify")]
    BadBatchSignature,
    #[error("sent a batch or a position that does not verify")]
    BadHistory,
    #[error("sent an amendment that is not valid, or not the one that was asked for")]
    BadAmendment,
}

/// A path that ordinary running seldom takes. Tests count these to prove that they got there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Mark {
    /// A parcel was lost on its way, and its owner's stream was rewound.
    Rewound,
    /// An owner's stream fell behind, and was paused while its lane was pulled from others.
    StreamPaused,
    /// Some of a lane was not acked, because too much of it had no certificate so near the cutoff.
    TailHeldBack,
    /// A parcel that was held turned out to have a forged submission.
    ForgeryFound,
    /// Too few of the peers that were asked to check a parcel did so, and everyone was asked.
    CheckersFailed,
    /// A missing parcel was pulled from a peer.
    Pulled,
    /// A parcel off the acked chain was fetched, because a digest lists it.
    ForkFetched,
    /// The agreed digests listed both sides of a fork.
    ForkAgreed,
    /// A batch barred a lane.
    Barred,
    /// A parcel missed its quorum, and its submissions went round again.
    Repacked,
    /// A submission was answered with the acks of another lane's parcel.
    Borrowed,
    /// A submission waited, because its submitter keeps sending to several lanes.
    Deferred,
    /// A digest was sealed without a quorum of closed lanes.
    SealedAlone,
    /// READY was sent on others' READYs, without a quorum of ECHOs.
    ReadyAmplified,
    /// A quorum promised never to echo some pick, which decided against it.
    PickAbandoned,
    /// The first pick in the order lost, or was about to.
    FavouriteSkipped,
    /// A BVAL was relayed in a round already left.
    LateBvalRelay,
    /// An agreement outlasted its fixed coins, and tossed a real one.
    RealCoin,
    /// A coin's shares did not combine, and were checked one by one.
    BadCoinShare,
    /// An empty batch was made for a gap.
    Gap,
    /// A final batch was taken from a peer.
    CaughtUp,
    /// The validator went on from a recent batch, and left a gap in its archive.
    Skipped,
    /// Old batches were taken from a peer, for a gap or in place of damaged ones.
    Backfilled,
    /// The validator found that it had forgotten something.
    Forgot,
    /// An epoch was opened with a new membership.
    Amended,
    /// A final header named amendments that had to be fetched from a peer.
    AmendmentsFetched,
    /// A submitter was refused, because it had overspent its allowance in earlier epochs.
    InDebt,
}
