//! Decides whether `--wait` goes on after a failure to learn what became of a vote. It outlasts any outage.

use std::time::Duration;

use futures_util::future::join_all;
use tidemark_client::{Client, Error};
use tidemark_types::api::State;

/// The pause before asking again.
pub const POLL: Duration = Duration::from_millis(500);

/// One wait.
#[derive(Default)]
pub struct Waiting {
    has_warned: bool,
    /// Whether the validators lacked the entries at the last try, although they had fetched all that they can.
    have_caught_up: bool,
}

impl Waiting {
    /// Whether this trouble may pass.
    pub fn may_outlast(&self, error: &Error) -> bool {
        match error {
            Error::NoEntries(_) => !self.have_caught_up,
            Error::Problem(problem) => problem.retry_after_ms.is_some(),
            Error::Hearsay(_) | Error::Unproved(_) => !error.is_not_kept(),
            error => error.is_silence() || matches!(error, Error::SharedUrls | Error::Unvouched(_)),
        }
    }

    /// Notes trouble that the wait goes on through, and tells of the first.
    pub async fn note(&mut self, client: &Client, error: &Error) {
        self.have_caught_up = matches!(error, Error::NoEntries(_)) && are_ready(client).await;
        if !std::mem::replace(&mut self.has_warned, true) {
            eprintln!("Still waiting, although: {error}");
        }
    }
}

/// Whether f + 1 validators say that they have fetched all the history that they can.
async fn are_ready(client: &Client) -> bool {
    let roster = client.roster();
    let statuses = join_all(roster.validators().map(|(_, server)| server.status())).await;
    let ready = statuses
        .iter()
        .flatten()
        .filter(|it| it.state == State::Ready);
    ready.count() > roster.committee().faults()
}
