//! Fetches the header and results of each old batch that a validator will not get whole: its operator
//! keeps less than that, or nobody gives it. The validator can then refill the anchor log, and sign that
//! batch's attestation.
//!
//! The log is asked first. If it fails, the other validators may have the last copies.

mod filling;
mod losses;

use std::ops::Range;
use std::time::Duration;

use rand::seq::SliceRandom;
use tidemark_client::Server;
use tidemark_history::urls::{named_urls, validator_urls};
use tidemark_protocol::HistorySetup;
use tidemark_types::Epoch;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};

use self::filling::{AT_A_VALIDATOR, AT_THE_LOG, Filling, Trails};
use self::losses::{Denials, Judge};
use crate::Handle;
use crate::timers::{OUT_OF_REACH, OUTLINE_POLL};

/// How long one validator is asked before the log is tried again, since it may be slow on purpose.
const TURN: Duration = Duration::from_secs(30);

/// How long a disk that fails reads far apart is given to come back, before each round.
const DISK_PAUSE: Duration = Duration::from_secs(10);

/// Keeps fetching the outlines that are missing. It never returns.
pub async fn fetch_outlines(handle: Handle, log: Server, setup: HistorySetup) {
    let (history, mut trails) = (&handle.history, Trails::new());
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
        let mut stuck = history.missing_outlines(0..u64::MAX);
        let ends = Vec::from_iter(holes().iter().map(|it| it.end));
        trails.retain(|end, _| ends.contains(end));
        // Mending an outline reads its neighbours, and would condemn them too while the disk is away.
        let (shared, after) = (history.clone(), ends.first().copied());
        let is_away = spawn_blocking(move || after.is_some_and(|it| shared.seems_away(it)));
        if is_away.await.unwrap_or(false) {
            sleep(DISK_PAUSE).await;
        }
        for hole in holes() {
            let mut filling = Filling::new(hole);
            while filling
                .go_on(history, (&log, AT_THE_LOG), &mut trails)
                .await
                .is_some()
            {}
        }
        let mut urls = validator_urls(&history.genesis(), &setup.founders);
        urls.sort();
        urls.dedup();
        urls.shuffle(&mut rand::rng());
        let mut denials = Denials::default();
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
                    && (filling
                        .go_on(history, (&validator, AT_A_VALIDATOR), &mut trails)
                        .await)
                        .is_some()
                {}
                if filling.is_denied {
                    let is_member = is_another_member(&handle, &setup, &url);
                    denials
                        .by_validators
                        .insert((filling.hole.end, url.clone()), is_member);
                }
            }
        }
        let missing = history.missing_outlines(0..u64::MAX);
        // Only a hole that this whole round has left as it was can be lost.
        stuck.retain(|it| missing.contains(it));
        if !stuck.is_empty()
            && let Ok(Ok(status)) = timeout(OUT_OF_REACH, log.anchor_status()).await
        {
            denials.by_the_log = status.damaged;
        }
        let eras = history.genesis();
        let judge = Judge {
            committee: eras.newest().membership.committee(),
            rescued_at: eras.last_restart().map_or(0, |it| it.epoch.0),
            does_without: setup.without_entries,
        };
        stuck.retain(|it| judge.is_lost(it, &denials));
        history.give_up_outlines(stuck.iter().filter(|it| denials.is_by_the_log(it)));
        handle.report.refill.lock().lost_outlines = stuck;
    }
}

/// Whether this is the URL of a member of the newest committee, other than us.
fn is_another_member(handle: &Handle, setup: &HistorySetup, url: &str) -> bool {
    let (eras, us) = (handle.history.genesis(), handle.report.status().name);
    named_urls(&eras, eras.newest(), &setup.founders).any(|(name, it)| it == url && *name != us)
}
