use super::json;
use crate::{BusyReason, Epoch, Refusal, RefusalCode};

json! {
    /// Why a request, or one submission in it, was refused. It is the body of every error reply.
    #[derive(thiserror::Error)]
    #[error("{message}")]
    pub struct Problem {
        /// The reason, as a code for programs to match on. Codes do not change between versions.
        pub code: Code,
        /// A sentence that tells a person what to do.
        pub message: String,
        /// The HTTP status for this code.
        pub status: u16,
        /// How long to wait before asking this server again. It is absent if waiting cannot help.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub retry_after_ms: Option<u64>,
        /// If the server lacks the batch that was asked for, the next epoch whose batch it has.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub next_held: Option<Epoch>,
        /// If the server cannot tell whether its last batch is the latest, that batch's epoch.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub last_unconfirmed: Option<Epoch>,
        /// For a `busy` refusal, which limit caused it. The server uses this for its metrics, and
        /// never sends it.
        #[serde(skip)]
        pub busy: Option<BusyReason>,
    }

    /// The reason for a problem.
    #[derive(Copy)]
    #[serde(untagged)]
    pub enum Code {
        /// A reason for refusing a submission.
        Refusal(RefusalCode),
        /// A reason for refusing any other request.
        Request(RequestCode),
    }

    /// The reasons that concern reading, anchoring, amendments, or HTTP itself.
    #[derive(Copy)]
    #[serde(rename_all = "snake_case")]
    pub enum RequestCode {
        /// There is no such route.
        NotFound,
        /// The route takes another method.
        WrongMethod,
        /// The request's body took too long to arrive.
        TooSlow,
        /// This server has no batch for that epoch yet.
        NotFinal,
        /// This server has no attestation for that batch.
        NotAttested,
        /// This server has no statement of that batch's outcomes, and expects none.
        NoStatement,
        /// None of this server's batches has a hash for that project with enough backers.
        NotAgreed,
        /// This server's operator keeps only later epochs. Another server may have that one.
        NotKept,
        /// The batch's entries were lost when more than f validators lost their disks. Only its
        /// header and results remain.
        EntriesLost,
        /// This server could not read the batch from its disk.
        Unreadable,
        /// An offered batch is not signed by a quorum, or its results do not match its header.
        InvalidBatch,
        /// An offered batch would leave a hole in the anchor log, or an amendment in its chain.
        OutOfOrder,
        /// An offered batch is signed by a quorum, and contradicts the anchor log.
        Rival,
        /// The amendment has been applied already.
        Replayed,
        /// The amendment does not follow the last applied amendment of its kind.
        Stale,
        /// The amendment has expired: no future batch may apply it.
        Expired,
        /// Another amendment with the same number is waiting to be applied.
        Conflicting,
        /// The amendment is signed by somebody who may not sign it.
        Unauthorized,
        /// The amendment lacks signatures.
        TooFewSignatures,
        /// What the amendment would change is not allowed.
        InvalidAmendment,
    }
}

impl Code {
    fn status(self) -> u16 {
        use RefusalCode as Refused;
        match self {
            Self::Refusal(Refused::Malformed) => 400,
            Self::Refusal(Refused::BadSignature | Refused::UnknownSubmitter) => 403,
            Self::Refusal(Refused::Revoked | Refused::NotAssigned) => 403,
            Self::Refusal(Refused::UnknownProject) => 404,
            Self::Refusal(Refused::TooLate | Refused::Retired) => 410,
            Self::Refusal(Refused::TooLarge) => 413,
            Self::Refusal(Refused::HandedOver) => 421,
            Self::Refusal(Refused::Unbundle) => 424,
            Self::Refusal(Refused::TooEarly) => 425,
            Self::Refusal(Refused::OverQuota) => 429,
            Self::Refusal(Refused::Busy | Refused::NoQuorum | Refused::Recovering) => 503,
            Self::Request(RequestCode::NotFound | RequestCode::NotFinal) => 404,
            Self::Request(RequestCode::NotAttested | RequestCode::NotAgreed) => 404,
            Self::Request(RequestCode::NoStatement) => 404,
            Self::Request(RequestCode::WrongMethod) => 405,
            Self::Request(RequestCode::TooSlow) => 408,
            Self::Request(RequestCode::OutOfOrder | RequestCode::Rival) => 409,
            Self::Request(RequestCode::NotKept | RequestCode::EntriesLost) => 410,
            Self::Request(RequestCode::InvalidBatch) => 422,
            Self::Request(RequestCode::Unauthorized | RequestCode::TooFewSignatures) => 403,
            Self::Request(
                RequestCode::Replayed | RequestCode::Stale | RequestCode::Conflicting,
            ) => 409,
            Self::Request(RequestCode::Expired) => 410,
            Self::Request(RequestCode::InvalidAmendment) => 422,
            Self::Request(RequestCode::Unreadable) => 503,
        }
    }
}

impl From<RefusalCode> for Code {
    fn from(code: RefusalCode) -> Self {
        Self::Refusal(code)
    }
}

impl From<RequestCode> for Code {
    fn from(code: RequestCode) -> Self {
        Self::Request(code)
    }
}

impl Problem {
    /// A problem that waiting will not solve.
    pub fn new(code: impl Into<Code>, message: impl Into<String>) -> Self {
        let code = code.into();
        Self {
            code,
            message: message.into(),
            status: code.status(),
            retry_after_ms: None,
            next_held: None,
            last_unconfirmed: None,
            busy: None,
        }
    }

    /// The same problem, with a hint to try again after `ms` milliseconds.
    #[must_use]
    pub fn retry_after(self, ms: u64) -> Self {
        Self {
            retry_after_ms: Some(ms),
            ..self
        }
    }

    /// Whether the problem has this code.
    pub fn is(&self, code: impl Into<Code>) -> bool {
        self.code == code.into()
    }

    /// The problem as a submission's refusal, or `None` if its code is not one of those.
    pub fn refusal(&self) -> Option<Refusal> {
        let Code::Refusal(code) = self.code else {
            return None;
        };
        Some(Refusal {
            code,
            retry_after_ms: self.retry_after_ms,
            busy: self.busy,
        })
    }
}

impl From<Refusal> for Problem {
    fn from(
        Refusal {
            code,
            retry_after_ms,
            busy,
        }: Refusal,
    ) -> Self {
        Self {
            retry_after_ms,
            busy,
            ..Self::new(code, code.to_string())
        }
    }
}

impl From<RefusalCode> for Problem {
    fn from(code: RefusalCode) -> Self {
        Refusal::from(code).into()
    }
}
