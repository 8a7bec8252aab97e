//! Finds out whether the mesh could take all of an epoch's votes.
//!
//! An epoch is cut into *slices*. Each validator's heartbeats say in which slices it *took* votes, and in
//! which it was also *clear*, with room for every vote. A client tries one validator after another, so
//! it is enough that some quorum was clear in each slice. Otherwise our digest names a [`Cause`] of
//! trouble, and the batch then [withholds](tidemark_types::Trouble) close results.
//!
//! Nothing is stored: a validator knows nothing of the time before its start, so it vouches for none.
//! See journal/troubled-epochs.md.

use tidemark_types::{Cause, Epoch, ValidatorId, ValidatorSet};

use crate::context::Context;
use crate::message::Attended;

const SLICES: u64 = 24;
/// The last slice is left out. So the verdicts arrive before the cutoff, and its usual rush is no strain.
const JUDGED: u64 = SLICES - 1;
const ALL: u32 = (1 << JUDGED) - 1;
/// The last quarter of an epoch that is judged. A vote that waited before then, and is still waiting, shows in it.
const LAST_CALL: u32 = ALL & !(ALL >> (SLICES / 4));
/// A sign of strain spoils this many slices after its own, since validators do not all give theirs at once.
const LINGERING: u64 = SLICES / 8;

/// How a validator is serving its clients just now.
#[derive(Clone, Copy)]
pub(crate) struct Service {
    /// Whether it takes votes, and a quorum acks them.
    pub takes_votes: bool,
    /// Whether it is a founder that has never taken any. The time before a network's first start is no outage.
    pub is_founding: bool,
    /// The steady time at which it last turned away a caller or a timely vote, for lack of room.
    pub turned_away_at: Option<u64>,
    /// The steady time at which one was last found to have waited too long.
    pub kept_waiting_at: Option<u64>,
}

pub(super) struct Attendance {
    epoch: Epoch,
    /// What each validator has said, and we too.
    said: Vec<Attended>,
    /// The slices in which we did not take votes throughout, and those in which we were strained.
    missed: u32,
    strained: u32,
    /// The steady time at which we last took votes, and the slices since. If that *lapse* is soon over, it is
    /// only strain: what it turned away has been on standby, and a bare quorum has such moments at a crest.
    lapse: (Option<u64>, u32),
    /// The steady time and the time of day of the last step, and whether we then took votes.
    last: Option<(u64, u64, bool)>,
}

impl Attendance {
    pub fn new(cx: &Context, epoch: Epoch) -> Self {
        let nothing = Attended {
            epoch,
            first: 0,
            took: 0,
            clear: 0,
            is_verdict: false,
        };
        Self {
            epoch,
            said: vec![nothing; cx.committee().size()],
            missed: 0,
            strained: 0,
            lapse: (None, 0),
            last: None,
        }
    }

    pub fn ours(&self, cx: &Context) -> Attended {
        self.said[cx.me.index()]
    }

    pub fn took_last_call(&self, cx: &Context) -> bool {
        self.ours(cx).took & LAST_CALL == LAST_CALL
    }

    /// Takes a peer's latest word. What it said before a restart holds for the slices before that.
    pub fn hear(&mut self, from: ValidatorId, news: Attended) {
        let said = &mut self.said[from.index()];
        if !said.is_verdict {
            let earlier = !slices(JUDGED.min(news.first.into()), JUDGED);
            said.took = news.took | said.took & earlier;
            said.clear = news.clear & news.took | said.clear & earlier;
            said.is_verdict = news.is_verdict;
        }
    }

    /// Accounts for the time since the last step. Returns whether that gave our *verdict*, or last word.
    /// If the others' clocks close our lane early, the rest of the epoch is taken to be like the present.
    pub fn count(&mut self, cx: &mut Context, is_packing: bool, service: Service) -> bool {
        if self.ours(cx).is_verdict {
            return false;
        }
        let verdict_ms = cx.genesis.cutoff_ms(self.epoch) - cx.epoch_ms() / SLICES;
        let is_verdict = !is_packing || cx.due_by_clock(verdict_ms);
        let now = match is_verdict {
            true => JUDGED,
            false => self.slice_at(cx, cx.unix_ms).unwrap_or(0),
        };
        let last = (self.last).replace((cx.now, cx.unix_ms, service.takes_votes));
        let was_running = last.is_some_and(|(steady_ms, unix_ms, _)| {
            (cx.now - steady_ms).max(cx.unix_ms.abs_diff(unix_ms)) <= cx.tuning.silence_ms
        });
        let was_at_work = was_running && service.takes_votes && last.is_some_and(|it| it.2);
        if !was_at_work && (is_verdict || self.slice_at(cx, cx.unix_ms).is_some()) {
            let since = last.and_then(|(_, unix_ms, _)| self.slice_at(cx, unix_ms));
            let judged = if service.is_founding { LAST_CALL } else { ALL };
            self.lapse.1 |= slices(since.unwrap_or(0).min(now), now) & judged;
        }
        if service.takes_votes {
            let (took_at, lapse) = std::mem::replace(&mut self.lapse, (Some(cx.now), 0));
            match was_running && took_at.is_some_and(|at| cx.now - at <= cx.tuning.silence_ms) {
                true => self.strained |= lapse,
                false => self.missed |= lapse,
            }
        }
        self.strained |= self.spoilt_by(cx, service.turned_away_at)
            | self.spoilt_by(cx, service.kept_waiting_at) & LAST_CALL;

        // We also vouch for the time until our next heartbeat, which can take that back. Otherwise a
        // validator that restarts just as another is ready again would leave a slice without a quorum.
        let next = self.slice_at(cx, cx.unix_ms + cx.tuning.heartbeat_ms);
        let until = next.filter(|_| service.takes_votes);
        let ended = !slices(now, JUDGED) & ALL;
        let took = (ended | until.map_or(0, |it| slices(0, it))) & !(self.missed | self.lapse.1);
        self.said[cx.me.index()] = Attended {
            epoch: self.epoch,
            first: last.map_or(now as u8, |_| self.ours(cx).first),
            took,
            clear: took & !self.strained,
            is_verdict,
        };
        is_verdict
    }

    /// The slice that has this time of day, unless the epoch has yet to begin then.
    fn slice_at(&self, cx: &Context, unix_ms: u64) -> Option<u64> {
        let age_ms = unix_ms.checked_sub(cx.genesis.start_ms(self.epoch))?;
        Some(age_ms.min(cx.epoch_ms()) * SLICES / cx.epoch_ms())
    }

    /// A sign in the first slice is of the last epoch's rush, or else will be given again.
    fn spoilt_by(&self, cx: &Context, sign_at: Option<u64>) -> u32 {
        let unix_ms = sign_at.map(|at| cx.unix_ms.saturating_sub(cx.now.saturating_sub(at)));
        let slice = unix_ms.and_then(|it| self.slice_at(cx, it));
        slice
            .filter(|it| *it > 0)
            .map_or(0, |it| slices(it, it + LINGERING))
    }

    /// The trouble that shows so far, and the least that could be left once the `awaited` have all given
    /// their verdicts. With `is_lenient`, trouble that was over before the last call is overlooked.
    pub fn causes(
        &self,
        cx: &Context,
        awaited: ValidatorSet,
        is_lenient: bool,
    ) -> [Option<Cause>; 2] {
        let lacks_quorum = |wanted: u32, hoped: ValidatorSet, of: fn(&Attended) -> u32| {
            let members = || cx.committee().members().zip(&self.said);
            let mut each = (0..JUDGED).map(|it| 1 << it).filter(|it| it & wanted != 0);
            each.any(|slice| {
                let counts = |(who, said): &(_, &Attended)| {
                    of(said) & slice != 0 || hoped.contains(*who) && !said.is_verdict
                };
                members().filter(counts).count() < cx.committee().quorum()
            })
        };
        let judged = if is_lenient { LAST_CALL } else { ALL };
        [ValidatorSet::EMPTY, awaited].map(|hoped| {
            if lacks_quorum(LAST_CALL, hoped, |it| it.took) {
                Some(Cause::Stopped)
            } else {
                lacks_quorum(judged, hoped, |it| it.clear).then_some(Cause::Strained)
            }
        })
    }
}

/// These two slices, and those between.
fn slices(first: u64, last: u64) -> u32 {
    (u32::MAX << first) & !(u32::MAX << (last + 1)) & ALL
}
