//! The requests and replies of the HTTP API. `docs/api.md` lists the routes.
//!
//! Few replies are signed themselves. They carry signed objects and Merkle proofs that establish
//! their contents. Any other field is a convenience, which a careful client checks or ignores.

mod addresses;
mod compact;
mod deposit;
mod numbers;
mod outcomes;
mod problem;
mod projects;
mod read;
mod redeem;
mod registry;
mod roll_call;
mod settlement;
mod signed_refusal;
mod status;
mod submit;
mod url;
mod voucher;

pub use addresses::Addresses;
pub use compact::CompactReply;
pub use deposit::Deposit;
pub use numbers::{NumbersReply, NumbersRequest};
pub use outcomes::{
    ClaimProof, MAX_CLAIMS, OutcomesReply, OutcomesRequest, Proved, StatementRequest,
};
pub use problem::{Code, Problem, RequestCode};
pub use projects::{ListedProject, ProjectsReply};
pub use read::{
    AnchorReply, BatchReply, EntriesReply, FateReply, MAX_OFFER_BYTES, Offer, ResultReply, Rival,
    Wanted,
};
pub use redeem::{RedeemReply, RedeemRequest};
pub use registry::{AmendmentReply, AnchorAmendmentsReply, RegistryReply};
pub use roll_call::{AnchorHeadersReply, Progress, RollCallAnswer};
pub use settlement::{PREFER_SETTLED, Settlement};
pub use signed_refusal::{PREFER_SIGNED_REFUSALS, SignedRefusal};
pub use status::{
    AnchorState, AnchorStatus, EpochSummary, HistoryStatus, PeerStatus, State, Status,
    UpgradeStage, UpgradeStatus,
};
pub use submit::{Base64, MAX_SUBMISSIONS, Outcome, SubmitReply, SubmitRequest};
pub use url::Url;
pub(crate) use url::without_passwords;
pub use voucher::{GatewayReport, Voucher};

/// The header in which a request for receipts names all the validators that it is sent to at once,
/// as in `0,3,7`. It is not a query parameter, because older validators refuse unknown ones.
pub const CROWD_HEADER: &str = "tidemark-crowd";

/// The header in which a request for receipts says how many milliseconds it will queue. It is refused
/// as `busy` at once if the validator's queue is longer.
pub const WAIT_HEADER: &str = "tidemark-wait";
/// The header with which a binary request for receipts says that it means to cancel no earlier vote. If a lane
/// holds another hash for one of its votes, the answer is the receipt of that hash.
pub const KEEP_FIRST_HEADER: &str = "tidemark-keep-first";
/// The header, and its value, that ask for a status without its peers and recent epochs.
pub const PREFER_MINIMAL: (&str, &str) = ("prefer", "return=minimal");

/// From this many voters, handshakes are what fills validators. See journal/one-rule.md.
pub const LARGE_CROWD: u32 = 50_000;

/// How long a request will queue if it has no [`WAIT_HEADER`].
pub const DEFAULT_WAIT_MS: u64 = 2400;

/// The content type of a request in the binary encoding. The reply to it is binary too.
pub const BINARY: &str = "application/x-borsh";

/// The header in which a server names the newest era that it knows, if that is not era 0.
pub const ERA_HEADER: &str = "tidemark-era";
/// The header in which a validator shows the anchor log its pass, so that it goes ahead of strangers there.
pub const PASS_HEADER: &str = "tidemark-pass";

/// What a TLS client lists among its protocols (ALPN), to ask the validator with this key to prove it in
/// place of a certificate. Its gateways may show a [`Voucher`], and any other server ignores it.
pub fn key_protocol(key: &crate::PublicKey) -> Vec<u8> {
    format!("tidemark-key/{}", const_hex::encode(key.0)).into()
}
/// The most bytes that the handovers in one reply may take in the binary encoding. That is room for
/// three of the largest possible, or about twenty for a committee of 25.
pub const MAX_HANDOVERS_BYTES: usize = 128 << 10;

/// Gives a plain data type its JSON form and its schema.
macro_rules! json {
    ($($item:item)*) => {$(
        #[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize, utoipa::ToSchema)]
        $item
    )*};
}
use json;
