//! Pulling the parcels that never came: the "pull" of push-pull gossip.
//!
//! A parcel is wanted if a digest lists it, or if it is [overdue](super::progress). One
//! holder is asked at a time, and the next if that one does not deliver; or, if an agreement is
//! waiting, enough of them to include an honest one.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_types::{Epoch, Hash, Parcel, ValidatorId, ValidatorSet};

use super::Lane;
use super::inbox::Verified;
use crate::context::Context;
use crate::{Message, Pull, Tip};

/// An answer to a pull grows until it has this many submissions,
pub(super) const PULL_SUBMISSIONS: usize = 32_768;
/// or this many parcels.
const PULL_PARCELS: usize = 256;

/// A lane, and a tip in it; or no tip, for whatever follows the chain.
pub(crate) type Target = (ValidatorId, Option<Tip>);

/// The pulls of one epoch.
#[derive(Default)]
pub(crate) struct Repair {
    /// A hash at a false height is another target, or a liar could take every turn to be asked for it.
    wants: BTreeMap<Target, Want>,
}

#[derive(Default)]
struct Want {
    rota: Rota,
    /// Those whose answer is awaited. Nobody else's is read.
    awaited: ValidatorSet,
    /// The end of the fork that each holder has supplied. It may add to that one, and start no other.
    forks: BTreeMap<ValidatorId, Hash>,
}

/// Chooses whom to ask for something: one holder at a time, each in turn.
#[derive(Default)]
pub(crate) struct Rota {
    /// Those asked in this round of turns.
    asked: ValidatorSet,
    /// The one whose turn it is.
    last: Option<ValidatorId>,
    next_at: u64,
    /// Those ever asked urgently, and whether one of them has let its time run out.
    urged: ValidatorSet,
    let_down: bool,
}

impl Rota {
    /// The holder to ask now, unless the last one still has time to answer.
    pub fn next(&mut self, cx: &mut Context, holders: ValidatorSet) -> Option<ValidatorId> {
        let holders = holders & cx.peers();
        // A holder that has let us down before gets its turn only until a better one turns up.
        let better = holders - self.asked - cx.unhelpful;
        let overtaken =
            !better.is_empty() && self.last.is_some_and(|last| cx.unhelpful.contains(last));
        if holders.is_empty() || !(overtaken || cx.due(self.next_at)) {
            return None;
        }
        if holders.is_subset(self.asked) {
            self.asked = ValidatorSet::EMPTY;
        }
        let holder = in_turn(cx.me, better).chain(in_turn(cx.me, holders - self.asked)).next()?;
        self.asked.insert(holder);
        self.last = Some(holder);
        self.wait(cx);
        Some(holder)
    }

    /// The holders to ask now for something that an agreement waits on. Liars would each sit out a
    /// turn, so after one lost turn f + 1 are asked, unless an answer may be among those in `checking`.
    pub fn urgently(
        &mut self,
        cx: &mut Context,
        holders: ValidatorSet,
        checking: ValidatorSet,
    ) -> ValidatorSet {
        if !self.urged.is_empty() && cx.now >= self.next_at {
            self.let_down = true;
            cx.unhelpful = cx.unhelpful | self.last.into_iter().collect();
        }
        let mut ask: ValidatorSet = self.next(cx, holders).into_iter().collect();
        if self.let_down && (self.urged & checking).is_empty() {
            let urged = self.urged | ask;
            let short = (cx.committee().faults() + 1).saturating_sub(urged.len());
            ask = ask | in_turn(cx.me, (holders & cx.peers()) - urged).take(short).collect();
        }
        self.urged = self.urged | ask;
        ask
    }

    fn wait(&mut self, cx: &mut Context) {
        self.next_at = cx.now + cx.patience_ms();
        cx.due(self.next_at);
    }
}

/// Each validator starts after itself, which spreads the asking over the holders.
fn in_turn(me: ValidatorId, holders: ValidatorSet) -> impl Iterator<Item = ValidatorId> {
    let after = holders.iter().filter(move |holder| *holder > me);
    after.chain(holders.iter().filter(move |holder| *holder < me))
}

impl Repair {
    /// Asks `holders` for a target, unless an answer is still to be expected.
    pub fn want(
        &mut self,
        cx: &mut Context,
        epoch: Epoch,
        held: &Lane,
        (lane, tip): Target,
        holders: ValidatorSet,
        checking: ValidatorSet,
    ) {
        let want = self.wants.entry((lane, tip)).or_default();
        // While the lane's own pushes are being checked, more copies would only add to the backlog.
        let ask = if tip.is_some() && !checking.contains(lane) {
            want.rota.urgently(cx, holders, checking)
        } else {
            want.rota.next(cx, holders).into_iter().collect()
        };
        for holder in ask.iter() {
            let from = tip.map_or(held.next_height(), |tip| tip.height.min(held.next_height()));
            want.ask(cx, holder, Pull { epoch, lane, tip, from });
        }
    }

    /// Whether this answer was asked for. Each asking admits one answer.
    pub fn admits(&mut self, holder: ValidatorId, pull: &Pull) -> bool {
        let Some(want) = self.wants.get_mut(&(pull.lane, pull.tip)) else { return false };
        let awaited = want.awaited.contains(holder);
        want.awaited.remove(holder);
        awaited
    }

    /// Whether a holder may add this parcel off the chain: only on the way to a tip that a digest lists.
    pub fn admits_fork(
        &mut self,
        holder: ValidatorId,
        pull: &Pull,
        held: &Lane,
        parcel: &Verified,
    ) -> bool {
        let Some(want) = self.wants.get_mut(&(pull.lane, pull.tip)).filter(|_| pull.tip.is_some())
        else {
            return false;
        };
        let leads_here = |end: &Hash| {
            held.ancestry(parcel.header().previous).any(|earlier| earlier.hash() == *end)
        };
        let follows = want.forks.get(&holder).is_none_or(leads_here);
        if follows {
            want.forks.insert(holder, parcel.hash());
        }
        follows
    }

    /// Asks the same holder again. One that is making real `headway` keeps its turn.
    pub fn go_on(&mut self, cx: &mut Context, holder: ValidatorId, pull: Pull, headway: bool) {
        if let Some(want) = self.wants.get_mut(&(pull.lane, pull.tip)) {
            want.ask(cx, holder, pull);
            if headway {
                want.rota.wait(cx);
            }
        }
    }
}

impl Want {
    fn ask(&mut self, cx: &mut Context, holder: ValidatorId, pull: Pull) {
        self.awaited.insert(holder);
        cx.send(holder, Message::Pull(Box::new(pull)));
    }
}

/// Whether an answer is as large as answers get, so that there may be more.
pub(crate) fn is_full<'a>(parcels: impl ExactSizeIterator<Item = &'a Parcel>) -> bool {
    parcels.len() >= PULL_PARCELS
        || parcels.map(|parcel| parcel.submissions.len()).sum::<usize>() >= PULL_SUBMISSIONS
}

/// Whether parcels are the unbroken stretch that a pull asked for, and no larger than an answer.
pub(crate) fn is_answer(pull: &Pull, parcels: &[Arc<Parcel>]) -> bool {
    let places = parcels
        .iter()
        .map(|parcel| parcel.header())
        .map(|h| (h.epoch, h.lane, u64::from(h.height.0)));
    let asked = (u64::from(pull.from.0)..).map(|height| (pull.epoch, pull.lane, height));
    parcels.split_last().is_some_and(|(_, rest)| !is_full(rest.iter().map(AsRef::as_ref)))
        && places.eq(asked.take(parcels.len()))
        && parcels.windows(2).all(|pair| pair[1].header().previous == pair[0].header().hash())
}

impl Lane {
    /// The answer to a peer's pull.
    pub fn answer(&self, pull: &Pull) -> Vec<Arc<Parcel>> {
        let ancestry = self.ancestry(pull.tip.map_or(self.previous(), |tip| tip.hash));
        let mut stretch: Vec<_> =
            ancestry.take_while(|parcel| parcel.header().height >= pull.from).collect();
        let mut answer: Vec<Arc<Parcel>> = Vec::new();
        while !is_full(answer.iter().map(AsRef::as_ref))
            && let Some(parcel) = stretch.pop()
        {
            answer.push(parcel.shared());
        }
        answer
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::Network;

    #[test]
    fn a_holder_that_sat_out_one_turn_is_not_waited_for_again() {
        let mut cx = Network::of(7).context();
        let (liar, honest) = {
            let mut peers = in_turn(cx.me, cx.peers());
            (peers.next().unwrap(), peers.next().unwrap())
        };
        let both = [liar, honest].into_iter().collect();
        let mut first = Rota::default();
        assert_eq!(first.urgently(&mut cx, both, ValidatorSet::EMPTY), ValidatorSet::of(liar));
        cx.now += cx.patience_ms();
        assert_eq!(first.urgently(&mut cx, both, ValidatorSet::EMPTY), ValidatorSet::of(honest));

        assert_eq!(Rota::default().next(&mut cx, both), Some(honest));
        let mut later = Rota::default();
        assert_eq!(later.next(&mut cx, ValidatorSet::of(liar)), Some(liar));
        assert_eq!(later.next(&mut cx, both), Some(honest));
    }
}
