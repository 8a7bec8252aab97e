//! Fetches the header and results of each old batch that a validator will not get whole: its operator
//! keeps less than that, or nobody gives it. The validator can then refill the anchor log, and sign that
//! batch's attestation.
//!
//! The log is asked first. If it fails, the other validators may have the last copies.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use rand::seq::SliceRandom;
use tidemark_client::{Error, Server};
use tidemark_protocol::HistorySetup;
use tidemark_types::api::RequestCode;
use tidemark_types::{Committee, Epoch};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};
use tracing::debug;

use crate::Handle;
use crate::history::History;
use crate::timers::OUTLINE_POLL;
use crate::urls::validator_urls;

const AT_THE_LOG: &str = "batches";
const AT_A_VALIDATOR: &str = "outlines";
/// The most batches that are asked for at a time.
const MOST_AT_ONCE: usize = 16;
/// We ask for more at a time only while they come sooner than this. Replies that share a narrow link
/// would otherwise all run out of time together.
const BRISK: Duration = Duration::from_secs(1);
/// How long one validator is asked before the log is tried again, since it may be slow on purpose.
const TURN: Duration = Duration::from_secs(30);

/// Keeps fetching the outlines that are missing. It never returns.
pub async fn fetch_outlines(handle: Handle, log: Server, setup: HistorySetup) {
    let history = &handle.history;
    loop {
        sleep(OUTLINE_POLL).await;
        let mut wanted = handle.report.wanted.lock().clone();
        // Until the log has answered, the protocol neither lets these go nor fetches them.
        let unwanted = setup
            .keep_epochs
            .map_or(0, |it| history.next().0.saturating_sub(it));
        wanted.push(Epoch(0)..Epoch(unwanted));
        let holes = || {
            let within = |it: &Range<Epoch>| history.missing_outlines(it.start.0..it.end.0);
            Vec::from_iter(wanted.iter().flat_map(within))
        };
        for hole in holes() {
            let mut filling = Filling::new(hole);
            while filling.go_on(history, &log, AT_THE_LOG).await.is_some() {}
        }
        let mut urls = validator_urls(&history.genesis(), &setup.founders);
        urls.sort();
        urls.dedup();
        urls.shuffle(&mut rand::rng());
        let mut denials = Vec::new();
        for url in urls {
            let (false, Ok(validator)) = (holes().is_empty(), Server::at(&url)) else {
                continue;
            };
            let end = Instant::now() + TURN;
            let linked = holes()
                .into_iter()
                .filter(|it| history.has_outline(Epoch(it.end)));
            for mut filling in Vec::from_iter(linked.map(Filling::new)) {
                while Instant::now() < end
                    && (filling.go_on(history, &validator, AT_A_VALIDATOR).await).is_some()
                {
                }
                denials.extend(filling.is_denied.then_some(filling.hole));
            }
        }
        let committee = history.genesis().newest().membership.committee();
        handle.report.refill.lock().lost_outlines =
            lost(committee, &denials, history.missing_outlines(0..u64::MAX));
    }
}

/// The holes that cannot be filled, since a quorum of the others lacks their last outlines. One of the
/// denials may be our own.
fn lost(
    committee: Committee,
    denials: &[Range<u64>],
    mut holes: Vec<Range<u64>>,
) -> Vec<Range<u64>> {
    let enough = committee.size().min(committee.quorum() + 1);
    holes.retain(|hole| denials.iter().filter(|it| it.end == hole.end).count() >= enough);
    holes
}

/// A hole that one server is filling from its end. So a later header vouches for each outline, which the
/// signatures of a retired committee could not.
struct Filling {
    hole: Range<u64>,
    at_once: usize,
    /// Whether the server has said that it lacks the last.
    is_denied: bool,
}

impl Filling {
    fn new(hole: Range<u64>) -> Self {
        Self {
            hole,
            at_once: 1,
            is_denied: false,
        }
    }

    /// Stores the next few outlines, or passes over one that the log cannot read. Returns `None` once
    /// the hole is full or the server has failed.
    async fn go_on(&mut self, history: &Arc<History>, server: &Server, route: &str) -> Option<()> {
        let (eras, start) = (history.genesis(), Instant::now());
        let routes = self
            .hole
            .clone()
            .rev()
            .take(self.at_once)
            .map(|it| format!("{route}/{it}"));
        let routes = Vec::from_iter(routes);
        let replies = join_all(routes.iter().map(|it| server.outline_at(it, &eras))).await;
        self.at_once = next_count(self.at_once, start.elapsed());
        match replies.first()? {
            Ok(first) if first.batch.header.epoch.next().0 == self.hole.end => {}
            Err(Error::Problem(it)) if it.is(RequestCode::Unreadable) && route == AT_THE_LOG => {
                self.hole.end -= 1;
                return Some(());
            }
            failed => {
                self.is_denied =
                    matches!(failed, Err(Error::Problem(it)) if it.next_held.is_some());
                debug!(url = server.url(), error = ?failed.as_ref().err(), "cannot fetch old results");
                return None;
            }
        }
        let (history, mut run) = (
            history.clone(),
            Vec::from_iter(replies.into_iter().map_while(Result::ok)),
        );
        run.reverse();
        let store = move || history.restore_outlines(&run).then_some(run.len() as u64);
        let taken = spawn_blocking(store).await.ok()??;
        self.hole.end -= taken;
        Some(())
    }
}

/// How many to ask for next, if so many took this long.
fn next_count(count: usize, took: Duration) -> usize {
    match took < BRISK {
        true => MOST_AT_ONCE.min(2 * count),
        false => count.div_ceil(2),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replies_share_a_link_only_while_they_all_come_in_good_time() {
        for each in (0..16).map(|it| Duration::from_millis(1 << it)) {
            let mut count = Filling::new(0..0).at_once;
            for _ in 0..20 {
                let took = each * count as u32;
                assert!(count == 1 || took <= 2 * BRISK);
                count = next_count(count, took);
            }
            assert!(count == MOST_AT_ONCE || each * MOST_AT_ONCE as u32 >= BRISK);
        }
    }
}
