//! The replies of the routes for the registry and for amendments.

use super::{Problem, RequestCode, json};
use crate::{AmendmentError, Editions, Epoch, Hash, MissingAmendments, RefusalCode, Registrar};

json! {
    /// A summary of the registry, after every amendment that this server's batches have applied.
    pub struct RegistryReply {
        /// The last applied amendment of each kind. A new amendment must name that of its kind as
        /// its predecessor.
        pub editions: Editions,
        /// The first open epoch in which all those amendments are in force.
        pub in_force: Epoch,
        /// How many projects there are, the retired included.
        pub projects: u32,
        /// How many submitters there are, the revoked included.
        pub submitters: u32,
        /// Who may amend the registry, if anyone may.
        pub registrar: Option<Registrar>,
    }

    /// A validator's reply when it has stored an amendment. This does not mean that the amendment
    /// has been applied: only a batch's header shows that.
    pub struct AmendmentReply {
        /// The amendment's hash.
        pub hash: Hash,
    }

    /// What the anchor log says after an offer of amendments.
    pub struct AnchorAmendmentsReply {
        /// Amendments that the log's batches name and that the log still lacks, if there are any.
        pub missing: Option<MissingAmendments>,
    }
}

impl From<AmendmentError> for Problem {
    fn from(error: AmendmentError) -> Self {
        let code = match error {
            AmendmentError::Oversized(_) => RefusalCode::TooLarge.into(),
            AmendmentError::Replayed(_) => RequestCode::Replayed.into(),
            AmendmentError::Stale(_) => RequestCode::Stale.into(),
            AmendmentError::Early { .. } => RequestCode::OutOfOrder.into(),
            AmendmentError::Expired(_) => RequestCode::Expired.into(),
            AmendmentError::Conflicting(_) => RequestCode::Conflicting.into(),
            AmendmentError::Forged(_) => RefusalCode::BadSignature.into(),
            AmendmentError::NoRegistrar
            | AmendmentError::Unauthorized(_)
            | AmendmentError::Repeated(_) => RequestCode::Unauthorized.into(),
            AmendmentError::TooFewSignatures { .. } | AmendmentError::NotReady(_) => {
                RequestCode::TooFewSignatures.into()
            }
            _ => super::Code::Request(RequestCode::InvalidAmendment),
        };
        Self::new(code, format!("This amendment is refused, because {error}."))
    }
}
