//! Fetches the batches that continue our chain, and skips ahead if we are far behind.

use std::sync::Arc;

use tidemark_types::{Epoch, FinalBatch, Invalid};

use super::exchange::Seating;
use super::sources::Search;
use super::{Follower, is_due};
use crate::query::Source;
use crate::{Mark, Now};

/// A process that is up to this many epochs below the floor fetches them in order, so that its
/// archive has no hole. One that is further behind skips.
const MOST_MISSED: u32 = 100;

impl Follower {
    /// Asks for the next batch that we need, if we should.
    pub(super) fn catch_up(&mut self, now: Now, seating: &Seating) {
        if self.horizon.lacks_room {
            self.catching_up = None;
            return;
        }
        let (ms, next) = (now.steady_ms, self.ledger.next_epoch());
        let faults = self.genesis.newest().membership.committee().faults();
        let reports = |epoch| self.sources.peers_past(ms, epoch).count();
        let is_sure = self.lacks_a_batch(now);
        // Liars may have had us searching for a batch before it existed. We then start afresh.
        let was_sure = std::mem::replace(&mut self.was_sure, is_sure);
        self.catching_up.take_if(|_| is_sure && !was_sure);
        if !is_sure && reports(next) == 0 {
            self.catching_up = None;
            // With no peers to say when the batch is final, we keep asking once its epoch is over.
            if !seating.is_voting
                && self.genesis.cutoff_ms(next) <= now.unix_ms
                && is_due(&mut self.timers.poll, ms, self.tuning.heartbeat_ms)
            {
                self.sources.poll(ms, next, &mut self.out);
            }
            return;
        }

        // A validator that is voting is usually about to finish the batch itself.
        let is_close = reports(self.ledger.first_open().next()) <= faults;
        let wait_ms = u64::from(seating.is_voting && is_close) * seating.patience_ms;
        let is_retired = next < self.retired_before();
        let search = self
            .catching_up
            .get_or_insert_with(|| Search::new(next, u64::MAX));
        search.advance_to(next);
        let timeout_ms = 2 * seating.patience_ms;
        search.wait_at_most(ms, wait_ms, timeout_ms);
        // The aim moves only when a request has failed. If it moved with every new header, a
        // process on a slow link would never finish fetching a batch.
        let floor = self.shown.as_ref().map(|it| it.header.schedule.floor);
        let is_hurried = (seating.is_recovering || is_retired) && search.epoch == next;
        let most_missed = if is_hurried { 0 } else { MOST_MISSED };
        if let Some(floor) = floor.filter(|floor| *floor > search.epoch)
            && (floor > search.epoch.plus(most_missed) || search.has_failed(ms))
        {
            *search = Search::new(floor, ms);
        }
        let holders = self.sources.holders(ms, search.epoch, !seating.is_voting);
        for source in search.next_wave(ms, holders, timeout_ms, faults + 1) {
            self.sources.ask(ms, source, search.epoch, &mut self.out);
        }
        if search.due_at() > ms {
            self.timers.step = self.timers.step.min(search.due_at());
        }
    }

    /// Whether our next batch is known to be final elsewhere.
    pub(super) fn lacks_a_batch(&self, now: Now) -> bool {
        let next = self.ledger.next_epoch();
        let reports = self.sources.peers_past(now.steady_ms, next).count();
        self.known_end() > next || reports > self.genesis.newest().membership.committee().faults()
    }

    /// Whether we can use a run of batches that begins here. While we are skipping, that is any
    /// epoch up to the floor that we aim for. An earlier one may answer an earlier request, and if
    /// nobody has what follows it, we only have to skip again.
    pub(super) fn may_begin_with(&self, first: Epoch) -> bool {
        let next = self.ledger.next_epoch();
        let aim = self.catching_up.as_ref().map_or(next, |it| it.epoch);
        (next..=aim.max(next)).contains(&first)
    }

    /// Appends as much of a verified answer as continues the chain.
    pub fn on_checked(
        &mut self,
        from: Source,
        first: Epoch,
        run: Result<Vec<FinalBatch>, Invalid>,
    ) {
        let mut run = match run {
            Ok(run) => run,
            Err(why) => {
                self.pass_over(&from, first);
                return self.blame(from, why);
            }
        };
        // Anyone can strip a batch of its entries, and no batch that voting needs has lost them.
        run.truncate(run.iter().take_while(|it| !it.is_hollow()).count());
        run.retain(|batch| batch.epoch() >= self.ledger.next_epoch());
        run.truncate(self.count_real(&from, &run));
        if !run.first().is_some_and(|it| self.may_go_on_with(it)) {
            return self.pass_over(&from, first);
        }
        self.sources.thank(&from);
        self.out.marks.push(Mark::CaughtUp);
        self.append(run.into_iter().map(Arc::new));
    }

    /// How many of a run's first batches are known to be real. A retired committee's signatures do not
    /// show that. It takes a later committee's batch in the same run, a handover that we hold, or
    /// the same header from f + 1 validators.
    fn count_real(&mut self, from: &Source, run: &[FinalBatch]) -> usize {
        let retired_before = self.retired_before();
        if run.last().is_none_or(|it| it.epoch() >= retired_before) {
            return run.len();
        }
        if let Some(member) = self.sources.member(from) {
            let hashes = run.iter().map(|it| it.header().hash());
            self.retired_runs.insert(member, hashes.collect());
        }
        let faults = self.genesis.newest().membership.committee().faults();
        let is_real = |batch: &FinalBatch| {
            let hash = batch.header().hash();
            let givers = self.retired_runs.values().filter(|it| it.contains(&hash));
            givers.count() > faults || self.genesis.has_handover(batch.header())
        };
        run.iter().rposition(is_real).map_or(0, |last| last + 1)
    }

    fn may_go_on_with(&self, batch: &FinalBatch) -> bool {
        let header = batch.header();
        // The backfill has more than signatures to go by.
        let floor = self.shown.as_ref().map(|it| it.header.schedule.floor);
        if Some(header.epoch) < floor && header.epoch < self.retired_before() {
            return false;
        }
        if header.epoch == self.ledger.next_epoch() {
            return header.previous == self.ledger.previous();
        }
        // A skip must not pass over a handover that we do not know of.
        let is_known = header.schedule.newest().era() <= self.genesis.newest().number();
        self.may_begin_with(header.epoch) && (is_known || self.genesis.is_news(&batch.signed))
    }
}
