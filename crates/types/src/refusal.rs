//! The reasons for which a validator refuses a submission.

use serde::{Deserialize, Serialize};

/// Why a submission got no receipt. A refusal means only that nothing is promised: a batch may
/// still list the submission.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{code}")]
pub struct Refusal {
    /// The reason.
    pub code: RefusalCode,
    /// How long to wait before sending it to this validator again. `None` if waiting cannot help.
    pub retry_after_ms: Option<u64>,
    /// For a `busy` refusal, which limit caused it. A forgery that an outage refuses has one too. The server
    /// uses this for its metrics and its deposits, and never sends it.
    #[serde(skip)]
    pub busy: Option<BusyReason>,
}

/// Declares each reason once, with its label in the metrics.
macro_rules! busy_reasons {
    ($($(#[$doc:meta])* $reason:ident = $label:literal,)*) => {
        /// Which limit made a server answer `busy`.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum BusyReason {
            $($(#[$doc])* $reason,)*
        }

        impl BusyReason {
            /// Every reason.
            pub const ALL: &[Self] = &[$(Self::$reason),*];

            /// The value of the `reason` label in the metrics.
            pub fn name(self) -> &'static str {
                match self {
                    $(Self::$reason => $label,)*
                }
            }
        }
    };
}

busy_reasons! {
    /// The request had waited too long in its socket before it could be read.
    StaleRequest = "stale_request",
    /// The connection has earned no credit, and the shared budget for wasted submissions, such as
    /// forgeries and replays, is used up.
    WastedWork = "wasted_work",
    /// The request waited too long behind other readers.
    Readers = "readers",
    /// As many streams are open as the server has memory for.
    Streams = "streams",
    /// A connection was closed while it awaited a reply, to make room for others.
    Evicted = "evicted",
    /// The queue to the thread that runs the protocol is full.
    QueueFull = "queue_full",
    /// The waiting room will not clear within the request's wait, or before its cutoff.
    TooManyWaiting = "too_many_waiting",
    /// The submission waited too long for a place in a parcel, or for its acks.
    WaitedTooLong = "waited_too_long",
    /// This validator's lane can carry no more in this epoch.
    LaneFull = "lane_full",
    /// Another lane has carried the submission for a while, and the limit on building receipts for
    /// such repeats has been reached.
    OldReceipts = "old_receipts",
}

impl BusyReason {
    /// The `busy` refusal for this reason.
    pub fn retry_after(self, ms: u64) -> Refusal {
        Refusal {
            busy: Some(self),
            ..RefusalCode::Busy.retry_after(ms)
        }
    }
}

/// The reasons for a refusal, each with a sentence that says what to do.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    borsh::BorshSerialize,
    borsh::BorshDeserialize,
    thiserror::Error,
    utoipa::ToSchema,
)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each message is the documentation")]
pub enum RefusalCode {
    #[error("The request is malformed; compare it with /openapi.json.")]
    Malformed,
    #[error("The request is too large; send fewer submissions at a time.")]
    TooLarge,
    #[error("The signature does not verify; check the key, and that you signed for this genesis.")]
    BadSignature,
    #[error(
        "The registry has no such submitter; check your key or number, or ask the registrar. One \
         that was just added must wait a few epochs."
    )]
    UnknownSubmitter,
    #[error("The registry has no such project; check its name or number.")]
    UnknownProject,
    #[error("That epoch has not begun; check your clock, and send it again when it has.")]
    TooEarly,
    #[error(
        "That epoch ended too long ago; submit for the current one. If you sent this before, \
         GET /v1/submissions/{{epoch}}/{{project}}/{{submitter}}/{{hash}} says what became of it."
    )]
    TooLate,
    #[error(
        "You have used up your quota here for this epoch; try another validator, or the next epoch."
    )]
    OverQuota,
    #[error("This validator cannot take the submission now; try another, or again shortly.")]
    Busy,
    #[error("This validator cannot reach a quorum; try another, or again shortly.")]
    NoQuorum,
    #[error("This validator is catching up; try another, or again shortly.")]
    Recovering,
    #[error("This submitter's key has been revoked; ask the registrar to register a new one.")]
    Revoked,
    #[error("That project has been retired, and takes no more submissions.")]
    Retired,
    #[error("That project is restricted, and you are not assigned to it; ask the registrar.")]
    NotAssigned,
    #[error("This validator is not in the committee now; see /v1/handovers, and ask one that is.")]
    HandedOver,
    #[error("This claim's bundle cannot be taken whole; sign the claim alone, and send it again.")]
    Unbundle,
}

impl RefusalCode {
    /// The code's stable name, as JSON and metrics spell it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Malformed => "malformed",
            Self::TooLarge => "too_large",
            Self::BadSignature => "bad_signature",
            Self::UnknownSubmitter => "unknown_submitter",
            Self::UnknownProject => "unknown_project",
            Self::TooEarly => "too_early",
            Self::TooLate => "too_late",
            Self::OverQuota => "over_quota",
            Self::Busy => "busy",
            Self::NoQuorum => "no_quorum",
            Self::Recovering => "recovering",
            Self::Revoked => "revoked",
            Self::Retired => "retired",
            Self::NotAssigned => "not_assigned",
            Self::HandedOver => "handed_over",
            Self::Unbundle => "unbundle",
        }
    }

    /// A refusal with a hint to try again after `ms` milliseconds. For `busy`, use [`BusyReason`]
    /// instead, so that the metrics count the reason.
    pub fn retry_after(self, ms: u64) -> Refusal {
        Refusal {
            code: self,
            retry_after_ms: Some(ms),
            busy: None,
        }
    }
}

impl From<RefusalCode> for Refusal {
    fn from(code: RefusalCode) -> Self {
        Self {
            code,
            retry_after_ms: None,
            busy: None,
        }
    }
}
