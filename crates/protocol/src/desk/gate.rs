//! Admission: how many submissions may wait at the desk before the rest are refused as busy.
//!
//! A submission costs every validator some work, and a refusal costs one validator very little. So
//! the mesh stays quick under any load if each desk takes only what gets its receipt promptly. How
//! much that is depends on every machine and link, so it is measured, in *rounds* of under a second.
//! The *goal* is the shortest wait for a receipt that has been seen, plus some slack.
//!
//! - The gate is open until even the quickest receipt has missed the goal in two rounds running, and
//!   the queue is not shrinking. That spares a burst, which is better queued than refused.
//! - It then lets as many wait as are answered in the goal's time. By Little's law, that keeps the
//!   bottleneck busy and the wait at the goal. Each calm round doubles that number, and an epoch
//!   without trouble opens the gate.
//! - Until then, it allows almost no queue just before a cutoff, however calm things have been. What
//!   is still queued then misses the epoch, has to be sent twice, and holds up the agreement.
//! - If halving the number that wait does not shorten their wait, the wait is not a queue. The links
//!   or disks have become slower, so the goal is raised to match.

use crate::context::Context;

/// The gate always lets this many wait: one full request.
const NARROWEST: u64 = 256;

/// However quick the mesh is, this bounds the desk's memory.
fn widest(cx: &Context) -> u64 {
    2 * u64::from(cx.limits().lead_submissions).max(NARROWEST)
}

#[derive(Default)]
pub(super) struct Gate {
    /// None while it is open.
    limit: Option<u64>,
    /// Until when the limit stays, if there is no more trouble.
    held_until: u64,
    /// Since the last slow round, how many have refused nobody.
    calm_rounds: u32,
    round: Round,
    /// The mean wait in the last round.
    wait_ms: u64,
    /// None before the first round.
    base: Option<Base>,
    /// How many were waiting after the last round, if its quickest receipt missed the goal.
    slow_queue: Option<usize>,
    /// A round that missed the goal, with which later ones are compared.
    before_cuts: Option<Load>,
}

/// The wait when nothing queues.
#[derive(Clone, Copy)]
struct Base {
    now_ms: u64,
    least_ms: u64,
}

impl Base {
    /// A wait that is no cause for refusing, however quick the mesh can be.
    fn prompt_ms(self, cx: &Context) -> u64 {
        self.now_ms.max(cx.tuning.slack_ms)
    }

    fn goal_ms(self, cx: &Context) -> u64 {
        self.prompt_ms(cx) + cx.tuning.slack_ms.max(self.now_ms / 2)
    }
}

/// The mean number that waited in a round, and their mean wait.
#[derive(Clone, Copy)]
struct Load {
    waiting: u64,
    wait_ms: u64,
}

#[derive(Default)]
struct Round {
    /// When its first receipt came.
    began: Option<u64>,
    /// The waits of every submission that got a receipt, added up.
    total_ms: u64,
    /// The same for those packed in our own lane, with their number and the quickest.
    own_ms: u64,
    own: u64,
    quickest_ms: u64,
    refused: bool,
}

impl Gate {
    /// Whether there is room for one more request.
    pub fn admits(&mut self, cx: &Context, waiting: usize) -> bool {
        let admits = (waiting as u64) < self.limit_now(cx).unwrap_or(widest(cx));
        self.round.refused |= !admits;
        admits
    }

    /// The limit, widened for the calm, or less the part of its queue that would outlast the epoch.
    fn limit_now(&self, cx: &Context) -> Option<u64> {
        let (limit, base) = self.limit.zip(self.base)?;
        let cutoff_ms = cx.genesis.cutoff_ms(cx.genesis.epoch_at(cx.unix_ms));
        let queue_ms = (cutoff_ms.saturating_sub(cx.unix_ms) + cx.tuning.grace_ms) / 2;
        let (wait_ms, goal_ms) = (base.prompt_ms(cx) + queue_ms, base.goal_ms(cx));
        let widened = limit.saturating_mul(2_u64.saturating_pow(self.calm_rounds));
        let limit = if wait_ms < goal_ms { limit * wait_ms / goal_ms } else { widened };
        Some(limit.clamp(NARROWEST, widest(cx)))
    }

    /// How long receipts have lately taken.
    pub fn wait_ms(&self) -> u64 {
        self.wait_ms
    }

    /// Notes a receipt. Only those of our `own` lane show the queues, since others may be ready-made.
    pub fn on_receipt(&mut self, cx: &Context, wait_ms: u64, own: bool) {
        let round = &mut self.round;
        round.began.get_or_insert(cx.now);
        round.total_ms += wait_ms;
        if own {
            round.quickest_ms =
                if round.own == 0 { wait_ms } else { round.quickest_ms.min(wait_ms) };
            round.own_ms += wait_ms;
            round.own += 1;
        }
    }

    /// Ends the round if it has lasted long enough. `backlog_ms` is the wait for our own workers.
    pub fn adjust(&mut self, cx: &Context, waiting: usize, backlog_ms: u64) {
        let slack_ms = cx.tuning.slack_ms;
        // Under a limit, receipts may come in one bunch for each wait, so a round spans a whole wait.
        let least_ms = self.limit.map_or(0, |_| self.wait_ms).max(2 * slack_ms);
        let length_ms = self.round.began.map_or(0, |began| cx.now - began);
        if self.round.own == 0 || length_ms < least_ms {
            // Without a parcel of our own on its way, nothing would ever show that there is room again.
            if length_ms > 8 * least_ms {
                (self.limit, self.round) = (None, Round::default());
            }
            return;
        }
        let next = Round { began: Some(cx.now), ..Round::default() };
        let Round { total_ms, own_ms, own, quickest_ms, refused, .. } =
            std::mem::replace(&mut self.round, next);
        let load = Load { waiting: total_ms / length_ms, wait_ms: (own_ms / own).max(1) };
        self.wait_ms = load.wait_ms;

        let mut base = self.base.unwrap_or(Base { now_ms: quickest_ms, least_ms: quickest_ms });
        base.now_ms = base.now_ms.min(load.wait_ms);
        base.least_ms = base.least_ms.min(base.now_ms);
        if refused && load.wait_ms > base.now_ms * 5 / 4 {
            // A base that was raised in error would otherwise last as long as the overload.
            base.now_ms -= (base.now_ms - base.least_ms) / 4;
        }
        let goal_ms = base.goal_ms(cx);

        let is_slow = quickest_ms > goal_ms;
        let earlier = std::mem::replace(&mut self.slow_queue, is_slow.then_some(waiting));
        let is_standing = is_slow && earlier.is_some_and(|it| refused || waiting > it * 15 / 16);
        if let Some(limit) = self.limit.or(is_standing.then_some(NARROWEST)) {
            let fitting = load.waiting * goal_ms / load.wait_ms;
            let limit = if load.wait_ms <= goal_ms {
                // Only a queue shows how much the bottleneck carries, so nothing else lowers the limit.
                self.before_cuts = None;
                let is_needless = load.wait_ms < base.now_ms + cx.tuning.grace_ms / 2;
                match (refused, is_needless) {
                    (true, true) => 2 * limit,
                    (true, false) => limit.max(fitting),
                    (false, _) => limit,
                }
            } else if let Some(before) = self.cut_in_vain(load)
                && backlog_ms < slack_ms / 2
            {
                base.now_ms = load.wait_ms;
                2 * before.waiting
            } else {
                fitting
            };
            self.calm_rounds =
                if load.wait_ms > goal_ms { 0 } else { self.calm_rounds + u32::from(!refused) };
            if refused || load.wait_ms > goal_ms {
                self.held_until = cx.now + cx.epoch_ms() * 9 / 8;
            }
            self.limit = (cx.now < self.held_until).then_some(limit.clamp(NARROWEST, widest(cx)));
        }
        self.base = Some(base);
    }

    /// The load before the cuts, if they have halved the number that wait and not shortened the wait.
    fn cut_in_vain(&mut self, load: Load) -> Option<Load> {
        let before = self.before_cuts.replace(load).filter(|it| load.waiting <= it.waiting)?;
        if load.waiting > (before.waiting / 2).max(NARROWEST) {
            self.before_cuts = Some(before);
            return None;
        }
        self.before_cuts.take_if(|_| load.wait_ms > before.wait_ms * 7 / 8).map(|_| before)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use tidemark_types::{Charter, Genesis, Limits};

    use super::*;
    use crate::fixtures::Network;

    /// One desk, before a mesh that checks so many submissions a second, in the order that they come.
    struct Model {
        cx: Context,
        gate: Gate,
        distance_ms: u64,
        per_second: u64,
        /// When each parcel was packed and will be acked, and its size.
        parcels: VecDeque<(u64, u64, u64)>,
        /// When the mesh will have checked all that it has been given.
        free_at: u64,
    }

    impl Model {
        fn new(distance_ms: u64, per_second: u64) -> Self {
            let mut cx = Network::new().context();
            let limits = Limits::for_submitters(40_000);
            cx.genesis =
                Genesis::new(Charter { limits, epoch_ms: 12_000, ..cx.genesis.charter().clone() })
                    .unwrap()
                    .into();
            let (gate, parcels) = Default::default();
            Self { cx, gate, distance_ms, per_second, parcels, free_at: 0 }
        }

        /// Offers a load for a while. Gives how much was taken each second, and the longest wait.
        fn offer(&mut self, per_second: u64, seconds: u64) -> (u64, u64) {
            let Self { cx, gate, parcels, free_at, .. } = self;
            let (mut taken, mut longest) = (0, 0);
            for _ in 0..seconds * 25 {
                cx.now += 40;
                cx.unix_ms += 40;
                while let Some((packed, _, size)) = parcels.pop_front_if(|it| it.1 <= cx.now) {
                    (0..size).for_each(|_| gate.on_receipt(cx, cx.now - packed, true));
                    longest = longest.max(cx.now - packed);
                }
                let waiting = parcels.iter().map(|parcel| parcel.2 as usize).sum();
                gate.adjust(cx, waiting, 0);
                let fits = |more: &usize| gate.admits(cx, waiting + more);
                let size = (0..per_second as usize / 25).take_while(fits).count() as u64;
                // A parcel's receipts all come at once, when the last of it has been checked.
                if size > 0 {
                    *free_at = (*free_at).max(1000 * cx.now) + size * 1_000_000 / self.per_second;
                    parcels.push_back((cx.now, *free_at / 1000 + self.distance_ms, size));
                }
                taken += size;
            }
            (taken / seconds, longest)
        }
    }

    #[test]
    fn five_times_too_much_is_shed_while_the_mesh_stays_busy_and_quick() {
        for capacity in [1000, 4000, 40_000] {
            let mut model = Model::new(200, capacity);
            model.offer(5 * capacity, 15);
            let (taken, longest_ms) = model.offer(5 * capacity, 30);
            assert!(
                taken > capacity * 9 / 10 && longest_ms < 1000,
                "{taken} of {capacity} a second, in up to {longest_ms} ms"
            );
        }
    }

    #[test]
    fn a_little_too_much_costs_no_more_than_twice_the_slack() {
        let mut model = Model::new(200, 2000);
        model.offer(500, 2);
        model.offer(2700, 10);
        let (taken, longest_ms) = model.offer(2700, 60);
        assert!(taken > 1900 && longest_ms <= 600, "{taken} a second, in up to {longest_ms} ms");
    }

    #[test]
    fn nothing_is_refused_soon_after_an_overload_has_ended() {
        for capacity in [1000, 4000] {
            let mut model = Model::new(200, capacity);
            model.offer(5 * capacity, 30);
            model.offer(capacity * 3 / 4, 2);
            assert_eq!(model.offer(capacity * 3 / 4, 5).0, capacity * 3 / 4);
        }
    }

    #[test]
    fn a_flood_that_gets_no_receipts_does_not_keep_the_gate_shut_once_receipts_are_quick() {
        let Model { mut cx, mut gate, .. } = Model::new(0, 0);
        let mut round = |wait_ms| {
            gate.on_receipt(&cx, wait_ms, true);
            cx.now += 1000;
            gate.adjust(&cx, 2000, 0);
            gate.admits(&cx, 2000)
        };
        assert_eq!([40, 900, 900].map(&mut round), [true, true, false]);
        assert_eq!([40; 4].map(&mut round).last(), Some(&true));
    }

    #[test]
    fn slow_rounds_keep_the_gate_shut_though_it_is_the_door_that_refuses() {
        let mut model = Model::new(200, 4000);
        model.offer(20_000, 15);
        model.per_second = 500;
        model.offer(1000, 10);
        model.offer(0, 2);
        assert!(model.gate.limit.is_some() && !model.gate.admits(&model.cx, 5000));
    }

    #[test]
    fn a_wave_of_retries_soon_after_an_overload_is_queued_and_not_refused() {
        let mut model = Model::new(200, 1000);
        model.offer(500, 2);
        model.offer(5000, 23);
        model.offer(100, 3);
        assert_eq!(model.offer(1500, 1).0, 1500);
    }

    #[test]
    fn in_an_overload_little_is_left_queueing_at_the_cutoff() {
        let mut model = Model::new(200, 4000);
        model.offer(500, 2);
        model.offer(20_000, 30);
        let Model { cx, gate, .. } = &mut model;
        let cutoff_ms = cx.genesis.cutoff_ms(cx.genesis.epoch_at(cx.unix_ms));
        // 800 are on their way at any time, and the rest are queueing.
        cx.unix_ms = cutoff_ms - 1000;
        assert!(gate.admits(cx, 1300));
        cx.unix_ms = cutoff_ms - 1;
        assert!(gate.admits(cx, 800) && !gate.admits(cx, 1300));
    }

    #[test]
    fn the_gate_opens_again_once_an_epoch_has_passed_without_trouble() {
        let mut model = Model::new(200, 6000);
        model.offer(30_000, 15);
        model.offer(1000, 16);
        assert_eq!(model.offer(20_000, 1).0, 20_000);
    }

    #[test]
    fn a_delay_that_refusing_does_not_cure_is_soon_taken_as_it_is() {
        for (distance_ms, seconds) in [(500, 10), (2000, 20), (6000, 48)] {
            let mut model = Model::new(200, 100_000);
            model.offer(2500, 5);
            model.distance_ms = distance_ms;
            model.offer(2500, seconds);
            assert_eq!(model.offer(2500, 60).0, 2500, "at {distance_ms} ms");
        }
    }

    #[test]
    fn neither_distance_nor_a_burst_that_the_mesh_can_take_is_mistaken_for_overload() {
        assert_eq!(Model::new(2000, 10_000).offer(5000, 30).0, 5000);
        assert_eq!(Model::new(2000, 100_000).offer(400, 60).0, 400);
        let mut model = Model::new(200, 6000);
        model.offer(1000, 5);
        assert_eq!(model.offer(20_000, 1).0, 20_000);
        assert_eq!(model.offer(1000, 5).0, 1000);
    }
}
