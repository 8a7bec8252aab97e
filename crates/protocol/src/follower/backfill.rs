//! Fetches old batches for the archive: those that the process skipped, and those that are damaged
//! on disk. Nothing waits for them, since voting needs only the last few batches.
//!
//! Each hole in the archive is cut into *pieces*, and a few pieces are fetched at a time, each from
//! one source. If nobody has a piece's first batch, its later ones may still be had, since sources
//! keep their newest batches. So the search then moves halfway to the piece's end, and so on.
//!
//! A batch that has lost its entries is *hollow*. Anyone can strip a batch, and only the loss of disks
//! that calls for a rescue can leave it so everywhere. So a hollow batch is taken only from before a
//! rescue, when nobody has been found with the piece's entries, and either f + 1 validators have it
//! hollow or the operator has agreed to do without.

use std::collections::BTreeMap;
use std::ops::Range;

use tidemark_types::{Epoch, Genesis, ValidatorId, ValidatorSet};

use super::exchange::Findings;
use super::sources::{Search, Sources};
use crate::OldBatch;
use crate::query::Source;

/// How many pieces are fetched at a time.
const AT_ONCE: usize = 4;
/// A piece is about an eighth of the history, within these bounds.
const PIECE_EPOCHS: Range<u64> = 256..1 << 17;
/// The least time between two requests to one peer. A peer gives us at most two answers a second,
/// and some of those must be left for catching up.
const REST_MS: u64 = 750;
/// How long one source may take at first. The answer may fill our link, so asking another too soon
/// would only slow both down.
const TIMEOUT_MS: u64 = 4 * REST_MS;

pub(super) struct Backfill {
    without_entries: bool,
    /// The epochs that the archive lacks or cannot read, in order.
    missing: Vec<Range<u64>>,
    /// Each piece, by the epoch after its last.
    pieces: BTreeMap<Epoch, Piece>,
}

struct Piece {
    start: Epoch,
    stage: Stage,
    search: Search,
    /// The validators that gave hollow batches.
    hollow: ValidatorSet,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// Only whole batches will do.
    Whole,
    /// Nobody has the entries, and we may do without them.
    Hollow,
    /// Nobody has the piece, so it leaves its place to others until this time.
    Resting(u64),
}

impl Backfill {
    pub fn new(without_entries: bool) -> Self {
        Self {
            without_entries,
            missing: Vec::new(),
            pieces: BTreeMap::new(),
        }
    }

    pub fn set_missing(&mut self, missing: Vec<Range<u64>>) {
        self.missing = missing;
    }

    pub fn wants(&self, epoch: Epoch) -> bool {
        self.piece_with(epoch).is_some()
    }

    /// The end of the piece that this epoch is in.
    fn piece_with(&self, epoch: Epoch) -> Option<Epoch> {
        let (end, piece) = self.pieces.range(epoch.next()..).next()?;
        (piece.start <= epoch).then_some(*end)
    }

    pub fn searches(&mut self) -> impl Iterator<Item = &mut Search> {
        self.pieces.values_mut().map(|piece| &mut piece.search)
    }

    /// Asks for the newest few pieces among the epochs that are `kept`.
    pub fn advance(
        &mut self,
        now_ms: u64,
        genesis: &Genesis,
        kept: Range<Epoch>,
        sources: &mut Sources,
        out: &mut Findings,
    ) {
        self.cut_into_pieces(now_ms, kept);
        // Failing to get entries says little about who has them, unless we hear a quorum.
        let committee = genesis.newest().membership.committee();
        let hears_quorum = sources.members_heard(now_ms).len() + 1 >= committee.quorum();
        let is_awake = |(_, piece): &(&Epoch, &mut Piece)| !matches!(piece.stage, Stage::Resting(until) if now_ms < until);
        for (end, piece) in self.pieces.iter_mut().rev().filter(is_awake).take(AT_ONCE) {
            if let Stage::Resting(_) = piece.stage {
                *piece = Piece::new(piece.start, now_ms);
            }
            let mut holders = Vec::from_iter((piece.stage == Stage::Hollow).then_some(Source::LOG));
            holders.extend(sources.holders(now_ms, piece.search.epoch, false));
            holders.extend(sources.all_servers());
            let Some(next) = holders.iter().find(|it| !piece.search.has_tried(it)) else {
                if piece.search.has_failed(now_ms) {
                    let may_be_hollow = piece.start < rescued_at(genesis)
                        && hears_quorum
                        && (self.without_entries || piece.hollow.len() > committee.faults());
                    piece.move_on(now_ms, *end, genesis, may_be_hollow);
                }
                continue;
            };
            let asked_at = sources.asked_at(next);
            if matches!(next, Source::Peer(..)) && asked_at.is_some_and(|at| now_ms < at + REST_MS)
            {
                continue;
            }
            for source in piece.search.next_wave(now_ms, holders, TIMEOUT_MS, 1) {
                sources.ask(now_ms, source, piece.search.epoch, out);
            }
        }
    }

    /// Brings the pieces into line with the holes. A piece whose start has been filled goes on from
    /// its new start.
    fn cut_into_pieces(&mut self, now_ms: u64, kept: Range<Epoch>) {
        let length = (kept.end.0 / 8).next_power_of_two();
        let length = length.clamp(PIECE_EPOCHS.start, PIECE_EPOCHS.end);
        let mut before = std::mem::take(&mut self.pieces);
        for hole in &self.missing {
            let mut start = Epoch(hole.start).max(kept.start);
            while start.0 < hole.end {
                let end = Epoch(hole.end.min((start.0 + 1).next_multiple_of(length)));
                let old = before.remove(&end).filter(|old| old.start <= start);
                let mut piece = old.unwrap_or_else(|| Piece::new(start, now_ms));
                if piece.search.epoch < start {
                    piece.search = Search::new(start, now_ms);
                }
                piece.start = start;
                self.pieces.insert(end, piece);
                start = end;
            }
        }
    }

    /// The first stretch of a verified run that may go into the archive. `giver` is its source's number, if that
    /// is a validator.
    pub fn take(
        &mut self,
        genesis: &Genesis,
        giver: Option<ValidatorId>,
        mut run: Vec<OldBatch>,
    ) -> Vec<OldBatch> {
        let end = run.iter().find_map(|it| self.piece_with(it.epoch()));
        let Some((end, piece)) = end.and_then(|end| Some((end, self.pieces.get_mut(&end)?))) else {
            return Vec::new();
        };
        if run[0].is_hollow {
            piece.hollow = piece.hollow | giver.into_iter().collect();
        }
        let may_be_hollow = |epoch| piece.stage == Stage::Hollow && epoch < rescued_at(genesis);
        let fits =
            |it: &&OldBatch| it.epoch() < end && (!it.is_hollow || may_be_hollow(it.epoch()));
        run.drain(..run.iter().take_while(|it| !fits(it)).count());
        run.truncate(run.iter().take_while(fits).count());
        run
    }
}

impl Piece {
    fn new(start: Epoch, now_ms: u64) -> Self {
        Self {
            start,
            stage: Stage::Whole,
            search: Search::new(start, now_ms),
            hollow: ValidatorSet::EMPTY,
        }
    }

    /// Decides what to try, now that every source has failed to give the epoch that we asked for.
    fn move_on(&mut self, now_ms: u64, end: Epoch, genesis: &Genesis, may_be_hollow: bool) {
        let halfway = Epoch((self.search.epoch.0 + end.0).div_ceil(2));
        let epoch;
        (self.stage, epoch) = match self.stage {
            Stage::Whole if halfway < end => (Stage::Whole, halfway),
            Stage::Whole if may_be_hollow => (Stage::Hollow, self.start),
            _ => {
                let rest_ms = TIMEOUT_MS.max(genesis.charter().epoch_ms.into());
                (Stage::Resting(now_ms + rest_ms), self.start)
            }
        };
        self.search = Search::new(epoch, now_ms);
    }
}

/// The first epoch after the last rescue, or 0 if there has been none.
fn rescued_at(genesis: &Genesis) -> Epoch {
    genesis.last_restart().map_or(Epoch(0), |it| it.epoch)
}
