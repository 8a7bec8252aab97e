//! Reads thousands of whole batches, from all the validators at once.
//!
//! Other reads ask more servers when one is slow. Here the cause is usually our own link, which
//! copies would only slow further. So each batch is asked of one server at a time.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tidemark_types::{Epoch, FinalBatch};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};

use crate::entries::whole;
use crate::timers::QUICK_LOOK;
use crate::{Client, Error, Server, unix_ms};

/// How many batches are read at once. Each prompt one allows one more, and each slow one, one fewer.
const AT_ONCE: RangeInclusive<usize> = 2..=32;

/// A server, and how many of its reads are under way, have failed or were slow. The one with the
/// fewest is asked next.
type Source = (Server, AtomicU64);
/// What is added to that until the server has answered a greeting, so that one that hangs comes last.
const UNHEARD: u64 = 1 << 32;
/// What is added for all but our observer, so that they are asked only if it fails or is slow.
const SPARED: u64 = *AT_ONCE.end() as u64;

impl Client {
    /// Gives `take` what `digest` makes of each of these epochs' verified batches, in any order. If it
    /// `insists`, it keeps asking for a batch for as long as our patience lasts.
    pub(crate) async fn scan<T: Send + 'static>(
        &self,
        mut epochs: RangeInclusive<u64>,
        insists: bool,
        digest: impl Fn(&FinalBatch) -> T + Send + Sync + 'static,
        mut take: impl FnMut(Epoch, T),
    ) -> Result<(), Error> {
        let source = |server| {
            let burden = UNHEARD + SPARED * u64::from(!self.is_our_observer(&server));
            (server, burden.into())
        };
        let sources = Vec::from_iter(self.keepers().into_iter().map(source));
        let (sources, digest) = (&sources, &Arc::new(digest));
        let read = |epoch| async move {
            let until_cutoff_ms = self.genesis().cutoff_ms(epoch).saturating_sub(unix_ms());
            sleep(Duration::from_millis(until_cutoff_ms)).await;
            let start = Instant::now();
            let digested = self.digest_from_any(sources, epoch, insists, digest).await;
            (epoch, digested, start.elapsed())
        };
        let mut greetings = FuturesUnordered::from_iter(sources.iter().map(greet));
        while greetings.next().await == Some(false) {}
        let (mut reading, mut at_once) = (FuturesUnordered::new(), 2 * AT_ONCE.start());
        loop {
            let room = at_once.saturating_sub(reading.len());
            reading.extend(epochs.by_ref().take(room).map(Epoch).map(read));
            let read = tokio::select! {
                Some(_) = greetings.next() => continue,
                read = reading.next() => read,
            };
            let Some((epoch, digested, time)) = read else {
                return Ok(());
            };
            take(
                epoch,
                digested.map_err(|why| Error::Unread(epoch, why.into()))?,
            );
            at_once = match time < QUICK_LOOK {
                true => (at_once + 1).min(*AT_ONCE.end()),
                false => (at_once - 1).max(*AT_ONCE.start()),
            };
        }
    }

    async fn digest_from_any<T: Send + 'static>(
        &self,
        sources: &[Source],
        epoch: Epoch,
        insists: bool,
        digest: &Arc<impl Fn(&FinalBatch) -> T + Send + Sync + 'static>,
    ) -> Result<T, Error> {
        let mut untried = Vec::from_iter(sources);
        while let Some(best) = (0..untried.len()).min_by_key(|&at| untried[at].1.load(Relaxed)) {
            let ((server, burden), start) = (untried.swap_remove(best), Instant::now());
            burden.fetch_add(1, Relaxed);
            if let Some(digested) = self.digest_from(server, epoch, digest.clone()).await {
                burden.fetch_sub((start.elapsed() < QUICK_LOOK).into(), Relaxed);
                return Ok(digested);
            }
        }
        // The ordinary read waits for the batch, follows a new committee, or tells why it cannot.
        let read = || async { self.whole_batch(epoch).await?.ok_or(Error::NotFinal(epoch)) };
        Ok(digest(&match insists {
            true => Box::pin(self.keep_trying(read)).await?,
            false => Box::pin(read()).await?,
        }))
    }

    async fn digest_from<T: Send + 'static>(
        &self,
        server: &Server,
        epoch: Epoch,
        digest: Arc<impl Fn(&FinalBatch) -> T + Send + Sync + 'static>,
    ) -> Option<T> {
        let Ok(Ok(Some(signed))) = timeout(QUICK_LOOK, self.header_from(server, epoch)).await
        else {
            return None;
        };
        self.is_settled(&signed).await.ok()?.then_some(())?;
        let bytes = server.bytes_of(&signed).await.ok()?;
        let verify = move || Some(digest(&whole(&signed, &bytes).ok()?));
        spawn_blocking(verify).await.ok()?
    }
}

/// Whether a server answers at all.
async fn greet((server, burden): &Source) -> bool {
    let is_heard = !server
        .latest_header()
        .await
        .is_err_and(|it| it.is_silence());
    if is_heard {
        burden.fetch_sub(UNHEARD, Relaxed);
    }
    is_heard
}
