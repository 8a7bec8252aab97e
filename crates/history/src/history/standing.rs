//! Which of the archive's batches are known to *stand*: the anchor log holds them, so no rescue can
//! replace them.
//!
//! A process that has been asleep or cut off may have missed a rescue. It shows readers its later
//! batches only while it hears someone who would have told it. The mark is kept on disk, so that
//! anchored batches can be read from a process that starts with nobody in reach.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Instant;

use tidemark_client::Server;
use tidemark_types::api::AnchorState;
use tidemark_types::{Epoch, Hash, SignedHeader, decode, encode};
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::History;
use crate::timers::{FIRST_STANDING_POLL, LONGEST_STANDING_POLL, OUT_OF_REACH};

impl History {
    /// Whether no rescue can have replaced this epoch's batch.
    pub fn stands(&self, epoch: Epoch) -> bool {
        // What a rescue replaced is cut off only at a start, so until then a second one proves nothing.
        let is_before_next_rescue = || {
            let (genesis, known) = (self.genesis(), self.standing.started_in.load(SeqCst));
            let mut rescues = genesis.eras().iter().filter_map(|it| it.restart.as_ref());
            let next = rescues.find(|it| it.era > known);
            next.is_some_and(|it| epoch < it.epoch)
        };
        epoch.0 < self.standing.before.load(SeqCst) || is_before_next_rescue()
    }

    /// The batches before this epoch are known to be in the anchor log.
    pub fn anchored_before(&self) -> Epoch {
        Epoch(self.standing.before.load(SeqCst))
    }

    /// Tells whenever that epoch rises.
    pub fn watch_anchoring(&self) -> watch::Receiver<()> {
        self.standing.risen.subscribe()
    }

    /// Whether that is where the log ends, as far as our batches go: all of them are anchored, or the
    /// log has just said that it has no more.
    pub fn knows_the_logs_end(&self) -> bool {
        let level_at = *self.standing.level_at.lock();
        self.anchored_before() >= self.next()
            || level_at.is_some_and(|it| it.elapsed() < OUT_OF_REACH)
    }

    /// Reads the mark at a start. The batches before a rescue were all anchored.
    pub(super) fn load_standing(&self) {
        let genesis = self.genesis();
        let rescued_at = genesis.last_restart().map_or(0, |it| it.epoch.0);
        self.standing.before.store(rescued_at, SeqCst);
        (self.standing.started_in).store(genesis.newest().number(), SeqCst);
        let saved = fs::read(&self.standing_file.path).ok();
        let mark = saved.and_then(|bytes| decode(&bytes).ok());
        if let Some(last) = mark.and_then(|it| self.ours(it)) {
            self.raise_standing(last);
            // Only its attestation settles that batch, for as long as no later one may be shown.
            let epochs = self.anchored_before().minus(1).0..self.anchored_before().0;
            for (epoch, slot) in self
                .attestations
                .read(&genesis, epochs)
                .into_iter()
                .flatten()
            {
                let whole = slot.and_then(|it| it.whole());
                whole.inspect(|it| self.attestations.newest.note_whole((epoch, *it)));
            }
        }
    }

    /// The header of the last batch that is known to be anchored. It settles all before it.
    pub fn last_standing(&self) -> Option<Arc<SignedHeader>> {
        self.standing.last.lock().clone()
    }

    fn ours(&self, (epoch, hash): (Epoch, Hash)) -> Option<SignedHeader> {
        Some(self.outline(epoch)?.batch).filter(|it| it.header.hash() == hash)
    }

    fn raise_standing(&self, last: SignedHeader) {
        let before = last.header.epoch.next().0;
        if self.standing.before.fetch_max(before, SeqCst) <= before {
            *self.standing.last.lock() = Some(last.into());
        }
        self.standing.risen.send_replace(());
    }

    /// Notes that the log has this batch, if it is the one that we have. The batch stands only once
    /// the mark is synced, so no power cut can take that back. It blocks.
    pub fn note_anchored(&self, epoch: Epoch, hash: Hash) {
        if let Some(last) = self.ours((epoch, hash)) {
            let file = &self.standing_file;
            match file
                .write(0, &encode(&(epoch, hash)))
                .and_then(|()| file.sync())
            {
                Ok(()) => self.raise_standing(last),
                Err(error) => self.stop_for(error),
            }
        }
    }

    /// Keeps comparing our last batches with the anchor log's. It never returns.
    pub async fn confirm_with(self: Arc<Self>, log: Server) {
        let (mut finals, mut pause) = (self.watch(), FIRST_STANDING_POLL);
        loop {
            let next = *finals.borrow_and_update();
            if next == Epoch(0) || self.stands(next.minus(1)) {
                drop(finals.changed().await);
                pause = FIRST_STANDING_POLL;
                continue;
            }
            sleep(pause).await;
            pause = LONGEST_STANDING_POLL.min(pause * 3 / 2);
            let before = self.anchored_before();
            self.compare_with(&log).await;
            if self.anchored_before() > before {
                pause = pause.min(10 * FIRST_STANDING_POLL);
            }
        }
    }

    /// Compares the last batch that we both have, unless that is known to stand.
    async fn compare_with(self: &Arc<Self>, log: &Server) -> Option<()> {
        let (asked_at, patience) = (Instant::now(), 5 * LONGEST_STANDING_POLL);
        // A log that is down or hangs is reported by those who offer it batches.
        let status = timeout(patience, log.anchor_status_in(self.genesis().hash()));
        let header = async |epoch| timeout(patience, log.header(epoch)).await.ok()?.ok()?;
        // The log usually has our last batch. Readers are waiting, so its header is asked for at once.
        let ours = self.next().minus(1);
        let (status, usual) = tokio::join!(status, header(ours));
        let status = status.ok()?.ok()?;
        if let Some(epoch) = status.next.min(self.next()).0.checked_sub(1).map(Epoch)
            && !self.stands(epoch)
            && self.has_outline(epoch)
        {
            let theirs = match usual.filter(|_| epoch == ours) {
                Some(usual) => usual.batch,
                None => header(epoch).await?.batch,
            };
            let this = self.clone();
            drop(spawn_blocking(move || this.note_anchored(epoch, theirs.header.hash())).await);
        }
        if status.state == AnchorState::Ready && self.anchored_before() >= status.next {
            *self.standing.level_at.lock() = Some(asked_at);
        }
        Some(())
    }
}
