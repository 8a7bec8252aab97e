//! Passes old batches to the archive, whether the backfill asked for them, a seat needs them, or the
//! shell has salvaged them.

use std::ops::Range;

use tidemark_types::{Epoch, FinalBatch, Invalid};

use super::Follower;
use super::exchange::Seating;
use super::sources::Search;
use crate::job::{Job, Work};
use crate::query::Source;
use crate::{Mark, OldBatch, Serve};

impl Follower {
    /// Hands the shell as much of a verified answer as belongs in a hole of the archive.
    pub fn on_old_checked(
        &mut self,
        from: Source,
        first: Epoch,
        run: Result<Vec<OldBatch>, Invalid>,
    ) {
        self.is_checking_offer &= from != Source::STRANGER;
        let giver = (&from, self.sources.member(&from));
        self.backfill.retired_before = self.retired_before();
        match run.map(|run| self.backfill.take(&self.genesis, giver, run)) {
            Ok(run) if !run.is_empty() => {
                // A liar must not stay first in line by giving one batch at a time.
                if self.backfill.is_ample(&run) {
                    self.sources.thank(&from);
                }
                // The archive does not replace a batch that it has, so only the seats get the new copy.
                // The archive's own may be hollow, unless we have seen it.
                let is_unseen =
                    |epoch| self.backfill.is_only_needed(epoch) && !self.seen.contains(&epoch);
                let is_hollow = |it: &&OldBatch| it.is_hollow || is_unseen(it.epoch());
                let hollow = run.iter().rfind(is_hollow).map(|it| it.epoch().next());
                self.hollow_before = self.hollow_before.max(hollow.unwrap_or_default());
                self.note_whole_from();
                let epochs = run.iter().map(OldBatch::epoch);
                let needed = epochs.filter(|it| self.ledger.is_just_before_rescue(*it));
                self.seen
                    .extend(needed.filter(|it| self.backfill.is_missing(*it)));
                self.out.marks.push(Mark::Backfilled);
                self.out.old_batches.push(run);
            }
            refused => {
                self.pass_over(&from, first);
                refused
                    .err()
                    .into_iter()
                    .for_each(|why| self.blame(from.clone(), why));
            }
        }
    }

    /// Has the backfill fetch this batch now, whatever else it lacks.
    pub fn hurry(&mut self, needed: Option<Epoch>) {
        if std::mem::replace(&mut self.backfill.needed, needed) != needed {
            self.hurrying = needed.map(|epoch| Search::new(epoch, 0));
        }
    }

    /// The backfill takes that batch, but is too patient for an agreement to wait on. So we also ask the
    /// peers that say they hold it, as we would to catch up.
    pub(super) fn ask_for_needed(&mut self, now_ms: u64, seating: &Seating) {
        let most = self.genesis.newest().membership.committee().faults() + 1;
        if let Some(search) = &mut self.hurrying {
            let keepers = self.sources.keepers(now_ms, search.epoch);
            for source in search.next_wave(now_ms, keepers, 2 * seating.patience_ms, most) {
                self.sources
                    .ask(now_ms, source, search.epoch, &mut self.out);
            }
        }
    }

    /// The holes in the archive that no source has been able to fill.
    pub fn wanted(&self) -> Vec<Range<Epoch>> {
        self.backfill.wanted()
    }

    /// Takes in unverified copies of [wanted](Self::wanted) batches. One offer is checked at a time.
    pub fn on_offer(&mut self, run: Vec<Vec<u8>>) {
        let first = run.first().and_then(|it| FinalBatch::epoch_of(it));
        if let Some(first) = first.filter(|it| self.backfill.wants(*it) && Serve::fits(&run))
            && !std::mem::replace(&mut self.is_checking_offer, true)
        {
            let work = Work::CheckOldBatches(Source::STRANGER, first, run);
            self.out.jobs.push(Job::new(self.genesis.clone(), work));
        }
    }
}
