//! Admission: how many submissions may wait at the desk before the rest are refused as busy.
//!
//! A submission costs every validator a signature check, and a refusal costs one validator very
//! little. So the mesh stays quick under any load if each desk takes only what is acked promptly.
//! How much that is depends on every machine and link, so it is measured, as TCP Vegas does: the
//! window shrinks while our parcels take longer than distance explains, and otherwise grows back.

use std::collections::VecDeque;

use crate::context::Context;

/// For how long, in target delays, a queue may be a passing burst.
const BURST_TARGETS: u64 = 4;

#[derive(Default)]
pub(super) struct Gate {
    /// None until it is first adjusted.
    window: Option<u64>,
    /// For each of our parcels that awaits its acks, when the last of its submissions joined the line.
    under_way: VecDeque<u64>,
    /// Since when the delay has been over its target.
    slow_since: Option<u64>,
    adjusted_at: u64,
}

impl Gate {
    /// Whether there is room for one more request.
    pub fn admits(&self, cx: &Context, waiting: usize) -> bool {
        (waiting as u64) < self.window.unwrap_or(widest(cx))
    }

    pub fn on_packed(&mut self, in_line_since: u64) {
        self.under_way.push_back(in_line_since);
    }

    /// Parcels that this one has overtaken were held up by a cutoff or a loss, and not by load.
    pub fn on_acked(&mut self, in_line_since: u64) {
        while self.under_way.pop_front_if(|since| *since <= in_line_since).is_some() {}
    }

    /// Resizes the window, given the round trip to a quorum when nothing queues.
    pub fn adjust(&mut self, cx: &Context, waiting: usize, distance_ms: u64) {
        let elapsed = cx.now - self.adjusted_at;
        if waiting == 0 {
            self.under_way.clear();
        }
        if elapsed < cx.tuning.fill_ms {
            return;
        }
        self.adjusted_at = cx.now;

        // Liars that never ack put the real quorum further off than the nearest one.
        let target = cx.tuning.queue_ms + distance_ms * 3 / 2;
        let unacked_ms = self.under_way.front().map_or(0, |since| cx.now - since);
        // A quorum may be quick while this validator falls behind.
        let delay = unacked_ms.max(distance_ms + cx.backlog_ms);
        // A change shows only after about one target, so more than half in that time would overshoot.
        let error = delay.abs_diff(target).min(target);
        let change = |window| window * error / target * elapsed.min(target) / (2 * target);

        let mut window = self.window.unwrap_or(widest(cx));
        if delay <= target {
            self.slow_since = None;
            window += change(window) + 1;
        } else {
            // A burst is better queued than refused and sent again, so at first the queue is only capped.
            window = window.min(2 * waiting as u64);
            if cx.now > *self.slow_since.get_or_insert(cx.now) + BURST_TARGETS * target {
                window -= change(window);
            }
        }
        self.window = Some(window.max(narrowest(cx)).min(widest(cx)));
    }
}

/// With every desk's, a second or two of the load that the genesis was made for. Refused clients come
/// back, so with less their retries alone could keep the mesh slow, and the windows shut.
fn narrowest(cx: &Context) -> u64 {
    u64::from(cx.limits().lead_submissions / 32).max(1024)
}

/// What bounds a desk's memory, however quick the mesh.
fn widest(cx: &Context) -> u64 {
    4 * u64::from(cx.limits().lead_submissions)
}

#[cfg(test)]
mod tests {
    use tidemark_types::{Charter, Genesis, Limits};

    use super::*;
    use crate::fixtures::Network;

    /// One desk, before a mesh that checks so many submissions a second, in the order that they come.
    struct Model {
        cx: Context,
        gate: Gate,
        distance_ms: u64,
        /// A further delay, which heartbeats do not show.
        hidden_ms: u64,
        per_second: u64,
        /// When each parcel was packed and will be acked, and its size.
        parcels: VecDeque<(u64, u64, u64)>,
    }

    impl Model {
        fn new(distance_ms: u64, per_second: u64) -> Self {
            let mut cx = Network::new().context();
            let limits = Limits::for_submitters(40_000);
            cx.genesis =
                Genesis::new(Charter { limits, ..cx.genesis.charter().clone() }).unwrap().into();
            Self {
                cx,
                gate: Gate::default(),
                distance_ms,
                hidden_ms: 0,
                per_second,
                parcels: VecDeque::new(),
            }
        }

        /// Offers a load for a while. Gives how much was taken each second, and the longest wait.
        fn offer(&mut self, per_second: u64, seconds: u64) -> (u64, u64) {
            let Self { cx, gate, parcels, distance_ms, .. } = self;
            let (mut taken, mut longest) = (0, 0);
            for _ in 0..seconds * 25 {
                cx.now += 40;
                while let Some((packed, ..)) = parcels.pop_front_if(|parcel| parcel.1 <= cx.now) {
                    gate.on_acked(packed);
                    longest = longest.max(cx.now - packed);
                }
                let waiting = parcels.iter().map(|parcel| parcel.2 as usize).sum();
                gate.adjust(cx, waiting, *distance_ms);
                let fits = |more: &usize| gate.admits(cx, waiting + more);
                let size = (0..per_second as usize / 25).take_while(fits).count() as u64;
                if size > 0 {
                    let soonest = cx.now + *distance_ms + self.hidden_ms;
                    let turn = parcels.back().map_or(0, |last| last.1).max(soonest);
                    parcels.push_back((cx.now, turn + size * 1000 / self.per_second, size));
                    gate.on_packed(cx.now);
                    taken += size;
                }
            }
            (taken / seconds, longest)
        }
    }

    #[test]
    fn five_times_too_much_is_shed_while_the_mesh_stays_busy_and_quick() {
        let mut model = Model::new(200, 4000);
        model.offer(20_000, 15);
        let (taken, longest_ms) = model.offer(20_000, 30);
        assert!(taken > 3600 && longest_ms < 1000, "{taken} a second, in up to {longest_ms} ms");
    }

    #[test]
    fn nothing_is_refused_soon_after_an_overload_has_ended() {
        let mut model = Model::new(200, 4000);
        model.offer(20_000, 30);
        model.offer(3000, 2);
        assert_eq!(model.offer(3000, 5).0, 3000);
    }

    #[test]
    fn a_delay_that_refusing_does_not_cure_leaves_room_for_a_share_of_the_rated_load() {
        let mut model = Model::new(200, 100_000);
        model.hidden_ms = 1800;
        assert_eq!(model.offer(400, 60).0, 400);
    }

    #[test]
    fn neither_distance_nor_a_burst_that_the_mesh_can_take_is_mistaken_for_overload() {
        assert_eq!(Model::new(2000, 10_000).offer(5000, 30).0, 5000);
        let mut model = Model::new(200, 6000);
        model.offer(1000, 5);
        assert_eq!(model.offer(20_000, 1).0, 20_000);
        assert_eq!(model.offer(1000, 5).0, 1000);
    }

    #[test]
    fn a_parcel_that_later_ones_overtook_shuts_nobody_out() {
        let Model { mut cx, mut gate, .. } = Model::new(200, 10_000);
        gate.on_packed(0);
        gate.on_packed(40);
        gate.on_acked(40);
        cx.now = 10_000;
        gate.adjust(&cx, 1, 200);
        assert!(gate.admits(&cx, 10_000));
    }
}
