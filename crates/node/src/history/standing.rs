//! Which of the archive's batches are known to *stand*: the anchor log holds them, so no rescue can
//! replace them.
//!
//! A process that has been asleep or cut off may have missed a rescue. It shows readers its later
//! batches only while it hears someone who would have told it. The mark is kept on disk, so that
//! anchored batches can be read from a process that starts with nobody in reach.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use tidemark_client::Server;
use tidemark_types::{Epoch, Hash, decode};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::History;
use crate::timers::{FIRST_STANDING_POLL, LONGEST_STANDING_POLL};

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

    /// Reads the mark at a start. The batches before a rescue were all anchored.
    pub(super) fn load_standing(&self) {
        let genesis = self.genesis();
        let rescued_at = genesis.last_restart().map_or(0, |it| it.epoch.0);
        self.standing.before.store(rescued_at, SeqCst);
        (self.standing.started_in).store(genesis.newest().number(), SeqCst);
        let saved = fs::read(&self.standing.file).ok();
        let mark = saved.and_then(|bytes| decode(&bytes).ok());
        if let Some((epoch, _)) = mark.filter(|it| self.is_ours(*it)) {
            self.standing.before.fetch_max(epoch.next().0, SeqCst);
        }
    }

    fn is_ours(&self, (epoch, hash): (Epoch, Hash)) -> bool {
        let ours = self.outline(epoch);
        ours.is_some_and(|it| it.batch.header.hash() == hash)
    }

    /// Notes that the log has this batch, if it is the one that we have. The batch stands only once
    /// the mark is synced, so no power cut can take that back. It blocks.
    pub(crate) fn note_anchored(&self, epoch: Epoch, hash: Hash) {
        if self.is_ours((epoch, hash)) {
            match self.standing.save((epoch, hash)) {
                Ok(()) => _ = self.standing.before.fetch_max(epoch.next().0, SeqCst),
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
            // A log that is down or hangs is reported by those who offer it batches.
            if let Ok(Some((epoch, hash))) =
                timeout(5 * LONGEST_STANDING_POLL, self.ask(&log)).await
            {
                let this = self.clone();
                drop(spawn_blocking(move || this.note_anchored(epoch, hash)).await);
                pause = pause.min(10 * FIRST_STANDING_POLL);
            }
        }
    }

    /// The log's batch for the last epoch that we both have, unless that is known to stand.
    async fn ask(&self, log: &Server) -> Option<(Epoch, Hash)> {
        let status = log.anchor_status_in(self.genesis().hash()).await.ok()?;
        let epoch = Epoch(status.next.min(self.next()).0.checked_sub(1)?);
        if self.stands(epoch) || !self.has_outline(epoch) {
            return None;
        }
        Some((epoch, log.header(epoch).await.ok()??.batch.header.hash()))
    }
}
