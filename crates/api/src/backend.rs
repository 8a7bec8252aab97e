//! What the routes need from the process that serves them.

use std::ops::Range;
use std::sync::Arc;

use futures_util::future::BoxFuture;
use tidemark_history::History;
use tidemark_http::BatchSource;
use tidemark_protocol::{Queues, ShellInput};
use tidemark_types::api::{Problem, RedeemRequest, SignedRefusal, State, Status};
use tidemark_types::{
    Epoch, Evidence, Genesis, Receipt, Refusal, RefusalCode, SignedAmendment, Submission,
    ValidatorSet,
};

use crate::deposits::Deposit;

/// Whatever takes submissions, and answers them.
pub trait Intake: Send + Sync {
    /// The network's genesis.
    fn genesis(&self) -> &Genesis;

    /// Why every request must be refused whole just now, if it must. Clients then try the other
    /// addresses of this server's name.
    fn outage(&self) -> Option<Problem> {
        None
    }

    /// How long a submission that came now would queue.
    fn queues(&self) -> Queues;

    /// A receipt or a refusal for each submission, in order. The deposit must be repaid as they
    /// prove genuine and new, and settled with the answers.
    fn submit(
        &self,
        submissions: Vec<Submission>,
        sole: bool,
        crowd: ValidatorSet,
        wait_ms: Option<u64>,
        keeps_first: bool,
        deposit: Deposit,
    ) -> BoxFuture<'_, Vec<Result<Receipt, Refusal>>>;

    /// The latest signed refusals of the validator and its peers, if it is in an outage.
    fn signed_refusals(&self) -> Vec<SignedRefusal>;

    /// Counts a refusal that did not come from [`submit`](Self::submit).
    fn count_refusal(&self, code: RefusalCode, submissions: usize);
}

/// A running validator or observer. It shows only what is already synced to disk.
pub trait Backend: BatchSource {
    /// Its final batches.
    fn history(&self) -> &Arc<History>;

    /// Whether readers may be shown an epoch's batch, which a rescue might have replaced.
    fn may_show(&self, epoch: Epoch) -> bool;

    /// Whether it is an observer, and so has no key.
    fn is_observer(&self) -> bool;

    /// The state that it reports.
    fn state(&self) -> State;

    /// Whether it gives receipts. It may do so while it reports `recovering`, if only its history is short.
    fn gives_receipts(&self) -> bool;

    /// Whether it has no quorum, but has every batch that the anchor log has.
    fn only_lacks_a_quorum(&self) -> bool;

    /// Why it cannot take its seat in a committee, if it cannot.
    fn obstacle(&self) -> Option<String>;

    /// Its view of itself and of the mesh.
    fn status(&self) -> Status;

    /// The metrics, in Prometheus's text format.
    fn metrics(&self) -> String;

    /// The newest evidence against each validator that has forked.
    fn evidence(&self) -> BoxFuture<'_, Result<Vec<Evidence>, Refusal>>;

    /// Hands the protocol some news.
    fn tell(&self, news: ShellInput);

    /// Hands the protocol an amendment that has been checked.
    fn take_amendment(&self, signed: Arc<SignedAmendment>);

    /// Hands the protocol receipts and parcels from before a rescue, which have been verified.
    fn redeem(&self, request: RedeemRequest);

    /// The batches that the protocol lacks, and has not been able to fetch.
    fn missing(&self) -> Vec<Range<Epoch>>;
}
