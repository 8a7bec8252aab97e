//! Connects the API's routes to the driver's inbox, and to what the driver reports.

use std::ops::Range;
use std::sync::Arc;

use futures_util::future::BoxFuture;
use tidemark_api::{Backend, Deposit, Intake};
use tidemark_history::History;
use tidemark_protocol::{Queues, ShellInput};
use tidemark_types::api::{RedeemRequest, SignedRefusal, State, Status};
use tidemark_types::{
    Epoch, Evidence, Genesis, Receipt, Refusal, RefusalCode, SignedAmendment, Submission,
    ValidatorSet,
};

use crate::Handle;

impl Intake for Handle {
    fn genesis(&self) -> &Genesis {
        self.genesis()
    }

    fn queues(&self) -> Queues {
        self.report.of_seat(|it| it.queues)
    }

    fn submit(
        &self,
        submissions: Vec<Submission>,
        sole: bool,
        crowd: ValidatorSet,
        wait_ms: Option<u64>,
        keeps_first: bool,
        deposit: Deposit,
    ) -> BoxFuture<'_, Vec<Result<Receipt, Refusal>>> {
        Box::pin(self.submit(
            submissions,
            sole,
            crowd,
            wait_ms,
            keeps_first,
            Some(deposit),
        ))
    }

    fn signed_refusals(&self) -> Vec<SignedRefusal> {
        self.report.of_seat(|it| it.refusals.clone())
    }

    fn count_refusal(&self, code: RefusalCode, submissions: usize) {
        self.count_refusal(code, submissions);
    }
}

impl Backend for Handle {
    fn history(&self) -> &Arc<History> {
        &self.history
    }

    fn may_show(&self, epoch: Epoch) -> bool {
        self.may_show(epoch)
    }

    fn is_observer(&self) -> bool {
        self.report.is_observer()
    }

    fn state(&self) -> State {
        self.state()
    }

    fn gives_receipts(&self) -> bool {
        self.report.state() == State::Ready
    }

    fn only_lacks_a_quorum(&self) -> bool {
        let status = self.report.status();
        status.state == State::NoQuorum
            && self.report.freshness().is_informed
            && status.anchor_next.is_some_and(|it| it <= status.next)
    }

    fn obstacle(&self) -> Option<String> {
        self.report.obstacle()
    }

    fn status(&self) -> Status {
        self.status()
    }

    fn metrics(&self) -> String {
        self.metrics()
    }

    fn evidence(&self) -> BoxFuture<'_, Result<Vec<Evidence>, Refusal>> {
        Box::pin(self.evidence())
    }

    fn tell(&self, news: ShellInput) {
        self.inbox.news(news);
    }

    fn take_amendment(&self, signed: Arc<SignedAmendment>) {
        self.inbox.amendment(signed);
    }

    fn redeem(&self, request: RedeemRequest) {
        self.inbox.redeem(request);
    }

    fn missing(&self) -> Vec<Range<Epoch>> {
        self.report.wanted.lock().clone()
    }
}
