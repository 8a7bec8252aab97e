//! Chooses which peers to ask for something that is missing here.
//!
//! Parcels, digests and amendments are all fetched in the same way. A *holder* is a peer that should
//! have the thing, and a *suspect* is a peer that has recently [kept us waiting](crate::peers).
//!
//! 1. Ask one holder. If only suspects have been asked, ask a holder that is not a suspect as soon
//!    as there is one.
//! 2. If the holder does not deliver within its timeout, make it a suspect, and ask more holders.
//!
//! Parcels can fill a link. So they are asked only of holders that are [free](Peers::free), and while
//! answers are [queueing](Peers::queue_ms), of one at a time and with longer timeouts.
//!
//! No f peers can delay our asking another, and every answer that was asked for is read, however late
//! it comes. The fetcher only chooses whom to ask. Its caller sends the requests, and drops a key
//! once it has the thing.

use std::collections::BTreeMap;

use tidemark_types::{ValidatorId, ValidatorSet};

use crate::context::Context;
use crate::peers::Peers;

/// After this many timeouts in a row, the wait stops doubling.
const MOST_DOUBLINGS: u32 = 2;

/// How urgent a fetch is. This decides how many holders are asked at once, at the risk of getting
/// several copies.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Urgency {
    /// An agreement is waiting. The nearest holder is asked first. After one timeout f + 1 are
    /// asked, so that at least one of them is honest.
    Urgent,
    /// The thing is large, and can wait. Holders are asked in turn, and each timeout doubles the
    /// number that are asked at once, up to f + 1.
    Background,
}

pub(crate) struct Fetcher<K> {
    wants: BTreeMap<K, Want>,
    /// The peer that was last asked for anything.
    last_asked: Option<ValidatorId>,
    is_for_parcels: bool,
}

#[derive(Default)]
struct Want {
    /// The peers that were asked and have not answered. An answer from anyone else is ignored.
    awaited: ValidatorSet,
    /// The peers that have been asked since the last timeout.
    wave: ValidatorSet,
    /// The peer whose timeout ends the current wave, and when it was asked.
    pacer: Option<(ValidatorId, u64)>,
    /// The peers that were asked in earlier waves. They are asked again
    /// only when no other holder is left.
    tried: ValidatorSet,
    timeouts: u32,
}

impl<K> Default for Fetcher<K> {
    fn default() -> Self {
        Self {
            wants: BTreeMap::new(),
            last_asked: None,
            is_for_parcels: false,
        }
    }
}

impl<K: Ord> Fetcher<K> {
    pub fn for_parcels() -> Self {
        Self {
            is_for_parcels: true,
            ..Self::default()
        }
    }

    /// Notes that `key` is still wanted, and returns the holders that the caller should ask for it
    /// now.
    pub fn want(
        &mut self,
        cx: &mut Context,
        peers: &mut Peers,
        key: K,
        holders: ValidatorSet,
        urgency: Urgency,
    ) -> ValidatorSet {
        let holders = holders & peers.heard(cx);
        let (free, queue_ms) = match self.is_for_parcels {
            true => (peers.free(cx, holders), peers.queue_ms(cx)),
            false => (holders, 0),
        };
        let want = self.wants.entry(key).or_default();
        if want.is_overdue(cx, peers, urgency, queue_ms) {
            want.time_out(cx, peers, holders);
        }

        let mut candidates = Vec::from(free - want.wave - want.tried);
        let (suspects, turn) = (peers.suspects(), self.last_asked.unwrap_or(cx.me));
        candidates.sort_by_key(|&peer| {
            let distance = peers
                .round_trip_ms(peer)
                .filter(|_| urgency == Urgency::Urgent);
            (
                suspects.contains(peer),
                distance.unwrap_or(u64::MAX),
                peer <= turn,
                peer,
            )
        });
        let width = if queue_ms > 0 {
            1
        } else {
            want.width(cx, urgency)
        };
        let mut more = width.saturating_sub(want.wave.len());
        if want.wave.is_subset(suspects)
            && candidates.first().is_some_and(|it| !suspects.contains(*it))
        {
            more = more.max(1);
        }
        candidates.truncate(more);

        if let Some(&first) = candidates.first()
            && want.wave.is_subset(suspects)
        {
            want.pacer = Some((first, cx.now));
            want.is_overdue(cx, peers, urgency, queue_ms);
        }
        self.last_asked = candidates.last().copied().or(self.last_asked);
        let ask: ValidatorSet = candidates.into_iter().collect();
        (want.wave, want.awaited) = (want.wave | ask, want.awaited | ask);
        ask
    }

    /// Whether we were waiting for this peer's answer. Only one answer is accepted for each
    /// request.
    pub fn admit(&mut self, key: &K, from: ValidatorId) -> bool {
        self.wants.get_mut(key).is_some_and(|want| {
            let awaited = want.awaited.contains(from);
            want.awaited.remove(from);
            awaited
        })
    }

    /// Notes that a holder is being asked for the rest of its answer. This does not extend its
    /// timeout.
    pub fn follow_up(&mut self, key: &K, holder: ValidatorId)
    where
        K: Copy,
    {
        // The fetch may have begun before a restart.
        self.wants.entry(*key).or_default().awaited.insert(holder);
    }

    /// Starts a fetch afresh after part of the thing has come, so that another holder is asked for
    /// the rest at once. Answers to the earlier requests are still accepted.
    pub fn restart(&mut self, key: &K) {
        if let Some(want) = self.wants.get_mut(key) {
            *want = Want {
                awaited: want.awaited,
                ..Want::default()
            };
        }
    }

    /// Makes suspects of the peers that were asked after a timeout and never answered. If another
    /// holder delivered first, these peers never timed out, and each would otherwise cost us a
    /// timeout in a later fetch.
    pub fn suspect_the_silent(&self, cx: &Context, peers: &mut Peers) {
        let has_had_time = |want: &&Want| {
            let asked_at = want.pacer.filter(|_| want.timeouts > 0).map(|(_, at)| at);
            asked_at.is_some_and(|at| cx.now >= at + peers.patience_ms(cx))
        };
        let silent = self
            .wants
            .values()
            .filter(has_had_time)
            .map(|want| want.wave & want.awaited);
        let silent = silent.fold(ValidatorSet::EMPTY, |all, some| all | some);
        silent.iter().for_each(|peer| peers.suspect(cx, peer));
    }

    pub fn retain(&mut self, keep: impl Fn(&K) -> bool) {
        self.wants.retain(|key, _| keep(key));
    }
}

impl Want {
    fn time_out(&mut self, cx: &Context, peers: &mut Peers, holders: ValidatorSet) {
        (self.wave & self.awaited)
            .iter()
            .for_each(|peer| peers.suspect(cx, peer));
        self.timeouts = self.timeouts.saturating_add(1);
        (self.tried, self.pacer) = (self.tried | std::mem::take(&mut self.wave), None);
        if holders.is_subset(self.tried) {
            self.tried = ValidatorSet::EMPTY;
        }
    }

    /// How many holders are asked at a time.
    fn width(&self, cx: &Context, urgency: Urgency) -> usize {
        let enough = cx.committee().faults() + 1;
        match urgency {
            Urgency::Urgent if self.timeouts > 0 => enough,
            _ => 2usize.saturating_pow(self.timeouts).min(enough),
        }
    }

    /// Whether the current wave has timed out. If not, this schedules a step for when it will. The
    /// timeout is computed afresh on each call, so that a long one from during an outage does not
    /// outlast the outage.
    fn is_overdue(&self, cx: &mut Context, peers: &Peers, urgency: Urgency, queue_ms: u64) -> bool {
        let doublings = match urgency {
            Urgency::Urgent => self.timeouts.min(MOST_DOUBLINGS),
            Urgency::Background => self.timeouts.saturating_add(1).min(MOST_DOUBLINGS),
        };
        self.pacer.is_some_and(|(peer, asked_at)| {
            cx.due(asked_at + (peers.timeout_ms(cx, peer) << doublings) + queue_ms)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{Network, exchange_heartbeats};

    struct Scene {
        cx: Context,
        peers: Peers,
        fetcher: Fetcher<u8>,
    }

    impl Scene {
        /// A validator with 24 peers. The lower a peer's number, the nearer it is.
        fn new() -> Self {
            let mut cx = Network::of(25).context();
            let mut peers = Peers::new(&cx, 0);
            cx.tuning.silence_ms = u32::MAX.into();
            exchange_heartbeats(&mut cx, &mut peers, &Vec::from_iter(100..124), 40);
            Self {
                cx,
                peers,
                fetcher: Fetcher::default(),
            }
        }

        fn want(&mut self, key: u8, holders: u128, urgency: Urgency) -> u128 {
            self.fetcher
                .want(
                    &mut self.cx,
                    &mut self.peers,
                    key,
                    ValidatorSet(holders),
                    urgency,
                )
                .0
        }
    }

    #[test]
    fn what_an_agreement_waits_for_reaches_an_honest_holder_within_one_timeout() {
        let mut scene = Scene::new();
        assert_eq!(scene.want(0, 0xff_ffff, Urgency::Urgent), 1);
        scene.cx.now += scene.peers.timeout_ms(&scene.cx, ValidatorId(0)) - 1;
        assert!(scene.fetcher.admit(&0, ValidatorId(0)));
        scene.fetcher.follow_up(&0, ValidatorId(0));
        assert_eq!(scene.want(0, 0xff_ffff, Urgency::Urgent), 0);
        scene.cx.now += 1;
        assert_eq!(scene.want(0, 0xff_ffff, Urgency::Urgent).count_ones(), 9);
    }

    #[test]
    fn a_holder_that_kept_us_waiting_once_delays_the_asking_of_nobody() {
        let mut scene = Scene::new();
        scene.want(0, 0b01, Urgency::Urgent);
        scene.cx.now += 1000;
        scene.want(0, 0b01, Urgency::Urgent);

        assert_eq!(scene.want(1, 0b11, Urgency::Urgent), 0b10);
        assert_eq!(scene.want(2, 0b01, Urgency::Urgent), 0b01);
        assert_eq!(scene.want(2, 0b11, Urgency::Urgent), 0b10);
    }

    #[test]
    fn holders_that_stayed_silent_become_suspects_although_another_delivered() {
        let mut scene = Scene::new();
        for _ in 0..2 {
            scene.want(0, 0b1111, Urgency::Urgent);
            scene.cx.now += 1000;
        }
        scene.fetcher.admit(&0, ValidatorId(3));
        scene
            .fetcher
            .suspect_the_silent(&scene.cx, &mut scene.peers);
        assert_eq!(scene.peers.suspects(), ValidatorSet(0b0111));
    }

    #[test]
    fn a_late_answer_is_read_and_one_that_nobody_asked_for_is_not() {
        let mut scene = Scene::new();
        for _ in 0..2 {
            scene.want(0, 0b111, Urgency::Background);
            scene.cx.now += 5000;
        }
        let admitted = [0, 0, 3].map(|peer| scene.fetcher.admit(&0, ValidatorId(peer)));
        assert_eq!(admitted, [true, false, false]);
    }

    #[test]
    fn in_the_background_an_honest_holder_is_asked_by_the_fourth_try() {
        let (mut scene, mut asked) = (Scene::new(), 0);
        for _ in 0..4 {
            asked |= scene.want(0, 0xff_ffff, Urgency::Background);
            scene.cx.now += 4 * scene.peers.timeout_ms(&scene.cx, ValidatorId(23));
        }
        assert!(asked.count_ones() > 8);
    }

    #[test]
    fn a_silent_holder_is_asked_seldom_and_no_more_seldom_after_an_hour() {
        let mut scene = Scene::new();
        let timeout_ms = scene.peers.timeout_ms(&scene.cx, ValidatorId(0));
        let is_asked = |_: &u64| {
            scene.cx.now += timeout_ms;
            scene.want(0, 1, Urgency::Background) != 0
        };
        let asked_at = Vec::from_iter((0..3_600_000 / timeout_ms).filter(is_asked));
        let pauses = Vec::from_iter(asked_at.windows(2).map(|pair| pair[1] - pair[0]));
        assert_eq!(pauses[0], 2);
        assert!(
            pauses[1..].iter().all(|timeouts| *timeouts == 4),
            "{pauses:?}"
        );
        assert!(asked_at[asked_at.len() - 1] + 4 >= 3_600_000 / timeout_ms);
    }

    #[test]
    fn a_holder_that_trickles_answers_does_not_keep_its_turn() {
        let mut scene = Scene::new();
        let turns = [0, 1, 2].map(|key| scene.want(key, 0b111, Urgency::Background));
        assert_eq!(turns, [0b001, 0b010, 0b100]);
    }
}
