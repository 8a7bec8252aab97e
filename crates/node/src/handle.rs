//! The handle through which the API and the background tasks use a running validator. It passes
//! submissions and questions to the driver, and reads batches and the status without involving the
//! driver.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidemark_api::Deposit;
use tidemark_history::{History, Host, Refill};
use tidemark_http::{BatchSource, Library};
use tidemark_protocol::{Machine, Seats, Sign, Tuning};
use tidemark_types::api::{Offer, State, Status};
use tidemark_types::{
    BusyReason, Epoch, Evidence, FinalBatch, Genesis, Receipt, Refusal, RefusalCode, Submission,
    ValidatorSet,
};
use tokio::sync::{oneshot, watch};
use tokio::time::timeout;

use crate::inbox::{Call, Inbox};
use crate::metrics::labelled;
use crate::report::Report;
use crate::timers::ANSWER_GRACE;

/// The driver's answer. If it has no room, that is `busy`. If it has stopped or is stuck, that is no sign of
/// load. It keeps the deadline for a request itself, but not while it waits for a disk that hangs.
async fn in_time<T>(inbox: &Inbox, answer: oneshot::Receiver<T>) -> Result<T, Refusal> {
    let patience = Duration::from_millis(Tuning::default().request_ms) + ANSWER_GRACE;
    match timeout(patience, answer).await {
        Ok(Ok(answer)) => Ok(answer),
        Ok(Err(_)) if !inbox.is_closed() => Err(BusyReason::QueueFull.retry_after(250)),
        _ => Err(RefusalCode::Recovering.retry_after(250)),
    }
}

/// A handle to a running validator or observer. It shows only what is already synced to disk.
#[derive(Clone)]
pub struct Handle {
    pub(crate) inbox: Arc<Inbox>,
    pub(crate) history: Arc<History>,
    pub(crate) report: Arc<Report>,
}

impl Handle {
    /// The network's genesis.
    pub fn genesis(&self) -> &Arc<Genesis> {
        &self.report.genesis
    }

    /// The amendments that this validator holds.
    pub fn library(&self) -> &Library {
        &self.history.library
    }

    /// A receipt or a refusal for each submission, in order. The deposit is repaid as they prove useful.
    pub async fn submit(
        &self,
        submissions: Vec<Submission>,
        sole: bool,
        crowd: ValidatorSet,
        wait_ms: Option<u64>,
        keeps_first: bool,
        deposit: Option<Deposit>,
    ) -> Vec<Result<Receipt, Refusal>> {
        let (count, start) = (submissions.len(), Instant::now());
        let (answer, answers) = oneshot::channel();
        self.inbox.call(Call {
            submissions,
            sole,
            crowd,
            wait_ms,
            keeps_first,
            deposit,
            answer,
        });
        let answers = in_time(&self.inbox, answers)
            .await
            .unwrap_or_else(|refusal| {
                if refusal.busy.is_some() {
                    self.report.strain.note(Sign::Full);
                }
                vec![Err(refusal); count]
            });

        let receipts = answers.iter().flatten().count();
        if receipts > 0 {
            self.report.metrics.receipts.inc_by(receipts as u64);
            self.report
                .metrics
                .receipt_seconds
                .observe(start.elapsed().as_secs_f64());
        }
        // A request is usually refused whole, and finding a counter costs more than a refusal.
        let why = |answer: &Result<_, Refusal>| answer.as_ref().err().map(|it| (it.code, it.busy));
        for run in answers.chunk_by(|one, next| why(one) == why(next)) {
            let (metrics, count) = (&self.report.metrics, run.len() as u64);
            if let Some((code, busy)) = why(&run[0]) {
                labelled(&metrics.refusals, "code", code.name()).inc_by(count);
                if let Some(reason) = busy {
                    labelled(&metrics.busy, "reason", reason.name()).inc_by(count);
                }
            }
        }
        answers
    }

    /// Counts a refusal that did not come from [`submit`](Self::submit).
    pub fn count_refusal(&self, code: RefusalCode, submissions: usize) {
        labelled(&self.report.metrics.refusals, "code", code.name()).inc_by(submissions as u64);
    }

    /// Counts why something was refused as `busy`, other than by [`submit`](Self::submit).
    pub fn count_busy(&self, reason: BusyReason) {
        labelled(&self.report.metrics.busy, "reason", reason.name()).inc();
    }

    /// The newest evidence against each validator that has forked.
    pub async fn evidence(&self) -> Result<Vec<Evidence>, Refusal> {
        match self.report.observed_forks() {
            Some(forks) => Ok(forks),
            None => self.ask(|machine| machine.evidence()).await,
        }
    }

    /// The validator's state, which says whether it can give receipts.
    pub fn state(&self) -> State {
        match self.report.state() {
            State::Ready if self.lacks_what_is_scarce() => State::Recovering,
            state => state,
        }
    }

    pub(crate) fn lacks_what_is_scarce(&self) -> bool {
        self.history.is_refilling() && self.report.refill.lock().is_short()
    }

    pub(crate) fn awaits_remains(&self) -> bool {
        self.history.is_refilling() && self.report.refill.lock().awaits_remains()
    }

    /// The validator's view of itself and of the mesh.
    pub fn status(&self) -> Status {
        let (mut status, mut history) = (self.report.status(), self.history.status());
        status.recent.retain(|it| self.may_show(it.epoch));
        history.scarce = status.state == State::Ready && self.lacks_what_is_scarce();
        let state = match status.state {
            _ if history.scarce => State::Recovering,
            State::Ready if !history.complete => State::Voting,
            state => state,
        };
        // One that may be behind does not know how long the history is.
        history.complete &= self.vouch_roughly().is_ok();
        Status {
            state,
            history,
            // A confirmation holds for every later end too, so it is read first.
            confirmed: self.vouch().is_ok(),
            next: self.history.next(),
            ..status
        }
    }

    /// Whether readers may be shown an epoch's batch: it is anchored, or we would have heard of a
    /// rescue that replaced it.
    pub fn may_show(&self, epoch: Epoch) -> bool {
        self.history.stands(epoch) || self.report.freshness().is_informed
    }

    /// The metrics, in Prometheus's text format.
    pub fn metrics(&self) -> String {
        self.report.render(&self.status())
    }

    /// Watches the epoch after the last batch in the archive.
    pub fn next(&self) -> watch::Receiver<Epoch> {
        self.history.watch()
    }

    /// One of the last `late_window` batches, which are in memory.
    pub fn recent(&self, epoch: Epoch) -> Option<Arc<FinalBatch>> {
        self.history.recent(epoch)
    }

    /// An epoch's batch, unless it is not here or cannot be read. This blocks, and decoding an old
    /// batch takes a long time.
    pub fn batch(&self, epoch: Epoch) -> Option<Arc<FinalBatch>> {
        self.history.batch(epoch)
    }

    /// As [`batch`](Self::batch), but only the header and results, which is much cheaper.
    pub fn outline(&self, epoch: Epoch) -> Option<Offer> {
        self.history.outline(epoch)
    }

    /// As [`batch`](Self::batch), but in the compact form, which is cheaper still.
    pub fn bytes(&self, epoch: Epoch) -> Option<Vec<u8>> {
        self.history.bytes(epoch)
    }

    pub(crate) async fn ask<T: Send + 'static>(
        &self,
        question: impl FnOnce(&Seats<Box<dyn Machine>>) -> T + Send + 'static,
    ) -> Result<T, Refusal> {
        let (answer, answered) = oneshot::channel();
        self.inbox.ask(Box::new(move |machine| {
            let found = question(machine);
            Box::new(move || drop(answer.send(found)))
        }));
        in_time(&self.inbox, answered).await
    }
}

impl Host for Handle {
    fn want_statement(&self, epoch: Epoch) {
        (self.inbox).news(tidemark_protocol::ShellInput::WantStatement(epoch));
    }

    fn history(&self) -> &Arc<History> {
        &self.history
    }

    fn status(&self) -> Status {
        self.status()
    }

    fn is_current(&self) -> bool {
        self.report.freshness().is_current
    }

    fn refill(&self) -> &Mutex<Refill> {
        &self.report.refill
    }
}
