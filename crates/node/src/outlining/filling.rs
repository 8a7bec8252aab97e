//! Fills one hole with the outlines that one server gives.
//!
//! A retired committee's signatures prove nothing, so a later header must vouch for each outline. But a
//! file grows only forwards. So a hole is filled from its end in long *stretches*: we follow a stretch's
//! headers back to its start, and then fetch its outlines in order, into one file.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use tidemark_client::{Error, Server};
use tidemark_history::History;
use tidemark_types::api::RequestCode;
use tidemark_types::{Epoch, Hash};
use tokio::task::spawn_blocking;
use tokio::time::Instant;
use tracing::debug;

pub const AT_THE_LOG: &str = "batches";
pub const AT_A_VALIDATOR: &str = "outlines";
/// The most batches that are asked for at a time.
const MOST_AT_ONCE: usize = 16;
/// We ask for more at a time only while they come sooner than this. Replies that share a narrow link
/// would otherwise all run out of time together.
const BRISK: Duration = Duration::from_secs(1);
/// A stretch begins at each multiple of this epoch.
const STRETCH: u64 = 1 << 15;

/// The stretches that are under way, by their ends. One server may go on where another stopped.
pub type Trails = BTreeMap<u64, Trail>;

#[derive(Default)]
pub struct Trail {
    /// The hashes of the stretch's headers, from its last one back.
    hashes: Vec<Hash>,
    /// The hash that the earliest of those names.
    previous: Option<Hash>,
}

pub struct Filling {
    pub hole: Range<u64>,
    at_once: usize,
    /// The server has said that it lacks the outline before this one. That is heeded once for each
    /// stretch, since it costs a file.
    floor: Option<u64>,
    /// Whether the server has said that it lacks the hole's last.
    pub is_denied: bool,
}

impl Filling {
    pub fn new(hole: Range<u64>) -> Self {
        Self {
            hole,
            at_once: 1,
            floor: None,
            is_denied: false,
        }
    }

    /// Makes the next few requests. Returns `None` once the hole is full or the server has failed.
    pub async fn go_on(
        &mut self,
        history: &Arc<History>,
        source: (&Server, &str),
        trails: &mut Trails,
    ) -> Option<()> {
        let (last, end) = (self.hole.clone().last()?, self.hole.end);
        let trail = trails.entry(end).or_default();
        let start = self
            .floor
            .unwrap_or(self.hole.start.max(last - last % STRETCH));
        let untraced = start..end - trail.hashes.len() as u64;
        if !untraced.is_empty() {
            return self.trace(history, source, trail, untraced).await;
        }
        if let Some(missing) = history.missing_outlines(start..end).into_iter().next() {
            return self.store(history, source, trail, missing).await;
        }
        trails.remove(&end);
        // Only the log may be believed about what comes before a batch that it cannot read.
        let is_broken = self.floor.take().is_some();
        self.hole.end = start - u64::from(is_broken);
        (!is_broken || source.1 == AT_THE_LOG).then_some(())
    }

    async fn trace(
        &mut self,
        history: &Arc<History>,
        (server, route): (&Server, &str),
        trail: &mut Trail,
        epochs: Range<u64>,
    ) -> Option<()> {
        if trail.hashes.is_empty() {
            let (history, after) = (history.clone(), Epoch(epochs.end));
            let after = spawn_blocking(move || history.outline(after)).await.ok()?;
            trail.previous = after.map(|it| it.batch.header.previous);
        }
        let ask = |epoch| async move { server.header_at(&format!("{route}/{epoch}")).await };
        let headers = self.ask_for_some(epochs.clone().rev(), route, ask).await?;
        for (signed, epoch) in headers.iter().zip(epochs.rev()) {
            let hash = signed.header.hash();
            let is_real = trail.previous.map_or(route == AT_THE_LOG, |it| it == hash);
            (is_real && signed.header.epoch.0 == epoch).then_some(())?;
            trail.hashes.push(hash);
            trail.previous = Some(signed.header.previous);
        }
        Some(())
    }

    async fn store(
        &mut self,
        history: &Arc<History>,
        (server, route): (&Server, &str),
        trail: &Trail,
        epochs: Range<u64>,
    ) -> Option<()> {
        let eras = &history.genesis();
        let ask = |epoch| async move { server.outline_at(&format!("{route}/{epoch}"), eras).await };
        let run = self.ask_for_some(epochs.clone(), route, ask).await?;
        let vouched = trail.hashes[..(self.hole.end - epochs.start) as usize]
            .iter()
            .rev();
        let are_real = run
            .iter()
            .zip(vouched)
            .all(|(it, hash)| it.batch.header.hash() == *hash);
        let history = history.clone();
        let store = move || (are_real && history.restore_outlines(&run)).then_some(());
        spawn_blocking(store).await.ok()?
    }

    /// The replies for the first few of these epochs. There are none if the server lacks the first, and
    /// has said where to go on.
    async fn ask_for_some<T, F: Future<Output = Result<T, Error>>>(
        &mut self,
        epochs: impl Iterator<Item = u64>,
        route: &str,
        ask: impl Fn(u64) -> F,
    ) -> Option<Vec<T>> {
        let (epochs, start) = (Vec::from_iter(epochs.take(self.at_once)), Instant::now());
        let replies = join_all(epochs.iter().copied().map(ask)).await;
        self.at_once = next_count(self.at_once, start.elapsed());
        if let Err(error) = replies.first()? {
            debug!(%error, "cannot fetch old results");
            let Error::Problem(problem) = error else {
                return None;
            };
            let floor = match route == AT_THE_LOG {
                true => problem
                    .is(RequestCode::Unreadable)
                    .then_some(epochs[0] + 1)?,
                false => problem.next_held?.0.max(epochs[0] + 1),
            };
            // A validator names its next whole batch, and may have the outlines before that one.
            let floor = match floor >= self.hole.end && self.floor.is_none() {
                true => epochs[0] + 1,
                false => floor,
            };
            self.is_denied = floor >= self.hole.end && route != AT_THE_LOG;
            (!self.is_denied && self.floor.replace(floor).is_none()).then_some(())?;
        }
        Some(replies.into_iter().map_while(Result::ok).collect())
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
