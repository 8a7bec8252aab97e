//! What clients and servers say to each other over HTTP. `docs/api.md` lists the routes.
//!
//! Nothing here is signed as such. A reply carries the signed things that prove it, and what it says
//! beside them is a convenience that a careful client checks or ignores.

mod addresses;
mod compact;
mod outcomes;
mod problem;
mod read;
mod registry;
mod status;
mod submit;

pub use addresses::Addresses;
pub use compact::CompactReply;
pub use outcomes::{ClaimProof, MAX_CLAIMS, OutcomesReply, OutcomesRequest, Proved};
pub use problem::{Code, Problem, RequestCode};
pub use read::{
    AnchorReply, BatchReply, EntriesReply, FateReply, MAX_OFFER_BYTES, Offer, ResultReply, Rival,
};
pub use registry::{AmendmentReply, AnchorAmendmentsReply, RegistryReply};
pub use status::{AnchorStatus, EpochSummary, HistoryStatus, PeerStatus, State, Status};
pub use submit::{Base64, MAX_SUBMISSIONS, Outcome, SubmitReply, SubmitRequest};

/// The header that carries a [`JamProof`](crate::JamProof) in the replies to submissions.
pub const JAM_HEADER: &str = "tidemark-jam";

/// The content type with which a request is sent, and so answered, in the binary encoding.
pub const BINARY: &str = "application/x-borsh";

/// The header in which a server names the newest era that it knows, if that is not era 0.
pub const ERA_HEADER: &str = "tidemark-era";
/// The most that the handovers in one reply take in the binary encoding. That is room for three of
/// the largest, or about twenty of a committee of 25.
pub const MAX_HANDOVERS_BYTES: usize = 128 << 10;

/// Gives a plain data type its JSON form and its schema.
macro_rules! json {
    ($($item:item)*) => {$(
        #[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize, utoipa::ToSchema)]
        $item
    )*};
}
use json;
