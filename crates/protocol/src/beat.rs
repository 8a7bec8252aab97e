//! Decides when our lane is packed.
//!
//! A parcel costs every peer a packet, a check, a signature and an ack, however little it holds. So
//! parcels are packed only at *beats*. Those fall at the same moments for every validator, which lets
//! a peer check and sync several parcels together.
//!
//! A receipt waits only for the farthest peers of the nearest quorum. All other peers have time to
//! [spare](spare_ms), and leave our parcel until their own next beat. It then shares a sync with
//! their parcel, and their ack shares its packet. journal/beat.md has the figures.

use tidemark_types::{ValidatorId, ValidatorSet};

use crate::context::{Context, PeriodicTimer};
use crate::peers::Peers;

/// The beat is longer by `fill_ms` for every this many validators. So the number of parcels that a
/// validator gets each second has a bound, whatever the size of the committee.
const VALIDATORS_PER_FILL: usize = 32;
/// In a smaller committee, parcels cost too little to be worth a wait.
const FEWEST_TO_WAIT: usize = 16;
/// With this many submissions, a parcel's fixed cost is only a fifth of its whole cost.
pub(crate) const WORTH_A_PARCEL: usize = 192;

/// Gives the beats at which our lane is packed.
#[derive(Default)]
pub(crate) struct Metronome {
    timer: PeriodicTimer,
    /// The number of the last beat that was given, counted from the Unix epoch.
    last: Option<u64>,
}

impl Metronome {
    /// Whether it is time to pack. `fresh` submissions have yet to be checked, and `has_leftovers`
    /// says that others have been, and are still to be packed.
    ///
    /// A quiet lane *rests* at every second beat, unless it is so far from a quorum that its receipts
    /// would then take longer than `receipt_ms`.
    pub fn beats(
        &mut self,
        cx: &mut Context,
        peers: &Peers,
        fresh: usize,
        has_leftovers: bool,
    ) -> bool {
        let beat_ms = beat_ms(cx, peers);
        let number = cx.unix_ms / beat_ms;
        let rests = number % 2 == 1
            && self.last == Some(number - 1)
            && fresh < WORTH_A_PARCEL
            && !has_leftovers
            && may_rest(cx, peers);
        let beats = self.timer.beats(cx, beat_ms) && !rests;
        if beats {
            self.last = Some(number);
        }
        beats
    }
}

/// Whether the committee is so large that work should wait, to be done together.
pub(crate) fn is_worth_waiting(cx: &Context) -> bool {
    cx.committee().size() >= FEWEST_TO_WAIT
}

/// Whether our lane is so near a quorum that its receipts have time to spare.
fn may_rest(cx: &Context, peers: &Peers) -> bool {
    is_worth_waiting(cx) && 2 * beat_ms(cx, peers) + peers.distance_ms() <= cx.tuning.receipt_ms
}

/// How long the shell may [nap](crate::Doze::nap_ms). That is a small part of the round trip to a quorum.
///
/// The slowest receipts are those of the lanes that cannot rest, and each waits out a nap at both ends.
/// So naps are shorter while such a lane of ours `awaits_acks`, and if we have lately hurried a peer's
/// parcel.
pub(crate) fn nap_ms(cx: &Context, peers: &Peers, awaits_acks: bool, has_hurried: bool) -> u64 {
    let naps_in_a_round_trip = match (awaits_acks && !may_rest(cx, peers), has_hurried) {
        (true, _) => 200,
        (false, true) => 96,
        (false, false) => 32,
    };
    (peers.distance_ms() / naps_in_a_round_trip).min(cx.tuning.gather_ms())
}

/// Times our heartbeats. In a large committee each falls on a beat at which no lane rests, and waits for
/// that beat's checks, so that it shares a sync and a packet with the parcel and the acks that follow them.
#[derive(Default)]
pub(crate) struct HeartbeatTimer {
    timer: PeriodicTimer,
    /// When the heartbeat that has yet to be sent fell due.
    due_since: Option<u64>,
}

impl HeartbeatTimer {
    /// Whether a heartbeat falls due now. `has_news` asks for one out of turn.
    pub fn falls_due(&mut self, cx: &mut Context, has_news: bool) -> bool {
        let (usual_ms, resting_ms) = (cx.tuning.heartbeat_ms, 2 * cx.tuning.fill_ms);
        let period_ms = match is_worth_waiting(cx) && resting_ms <= usual_ms {
            true => usual_ms - usual_ms % resting_ms,
            false => usual_ms,
        };
        let falls_due = self.timer.beats(cx, period_ms) || has_news;
        if falls_due {
            self.due_since = Some(cx.now);
        }
        if has_news {
            self.due_since = Some(0);
        }
        falls_due
    }

    /// Whether to send it with the step that is ending.
    pub fn leaves(&mut self, cx: &mut Context) -> bool {
        let leaves = self.due_since.is_some_and(|since| {
            let has_no_checks = since == cx.now && cx.out.jobs.is_empty();
            !is_worth_waiting(cx)
                || has_no_checks
                || !cx.out.messages.is_empty()
                || cx.due(since + 2 * cx.tuning.gather_ms())
        });
        self.due_since.take_if(|_| leaves).is_some()
    }
}

/// How long a peer can leave our parcels unchecked without delaying our receipts, up to the
/// next beat at which no lane rests. `signers` made our latest certificate. They include distant peers only if
/// nearer ones have failed us.
///
/// A lane that may rest always spares enough for its parcels to wait for others, or for a beat that is
/// about to come. The slowest receipts are those of the other lanes, whose parcels wait for neither.
pub(crate) fn spare_ms(
    cx: &Context,
    peers: &Peers,
    signers: ValidatorSet,
    peer: ValidatorId,
) -> u64 {
    let own_ms = peers.round_trip_ms(peer);
    let Some(own_ms) = own_ms.filter(|_| is_worth_waiting(cx)) else {
        return 0;
    };
    let (least_ms, most_ms) = match may_rest(cx, peers) {
        true => (2 * cx.tuning.gather_ms(), 2 * shortest_ms(cx)),
        false => (0, shortest_ms(cx).max(2 * cx.tuning.fill_ms)),
    };
    let is_nearer = |ms| ms + cx.tuning.gather_ms() < own_ms;
    if signers
        .iter()
        .filter_map(|it| peers.round_trip_ms(it))
        .all(is_nearer)
    {
        most_ms
    } else {
        (peers.distance_ms().saturating_sub(own_ms)).clamp(least_ms, most_ms)
    }
}

/// How long it is until a beat, if one comes within `spare_ms`. One at which no lane rests is preferred.
pub(crate) fn next_within(cx: &Context, spare_ms: u64) -> Option<u64> {
    let periods = [2 * shortest_ms(cx), shortest_ms(cx)];
    let waits = periods.map(|period_ms| period_ms - cx.unix_ms % period_ms);
    waits.into_iter().find(|wait_ms| *wait_ms <= spare_ms)
}

fn shortest_ms(cx: &Context) -> u64 {
    cx.committee().size().div_ceil(VALIDATORS_PER_FILL) as u64 * cx.tuning.fill_ms
}

/// The time between beats. It is `fill_ms` in a committee of up to 32, and longer if that is needed
/// to keep two limits: one epoch's beats use at most half of a lane's parcels, and one round trip's
/// beats use at most half of its lead.
pub(crate) fn beat_ms(cx: &Context, peers: &Peers) -> u64 {
    let limits = cx.limits();
    let usual = shortest_ms(cx).max(2 * cx.epoch_ms() / u64::from(limits.lane_parcels));
    let needed = 2 * peers.distance_ms() / u64::from(limits.lead_parcels);
    usual * needed.div_ceil(usual).next_power_of_two()
}

#[cfg(test)]
mod tests {
    use tidemark_types::{Charter, Genesis, Limits};

    use super::*;
    use crate::fixtures::{Network, exchange_heartbeats};

    /// A validator with the usual limits, which is this far from each of its peers.
    fn validator(size: u8, round_trip_ms: u64) -> (Context, Peers) {
        let mut network = Network::of(size);
        let charter = Charter {
            limits: Limits::for_submitters(20),
            ..network.genesis.charter().clone()
        };
        network.genesis = Genesis::new(charter).unwrap();
        let mut cx = network.context();
        let mut peers = Peers::new(&cx, 0);
        exchange_heartbeats(&mut cx, &mut peers, &vec![round_trip_ms; size.into()], 4);
        (cx, peers)
    }

    /// How many beats there are in 800 ms.
    fn count((cx, peers): &mut (Context, Peers), fresh: usize, has_leftovers: bool) -> usize {
        let mut metronome = Metronome::default();
        let beats = |ms: &u64| {
            cx.unix_ms = *ms;
            metronome.beats(cx, peers, fresh, has_leftovers)
        };
        (800..1600).filter(beats).count()
    }

    #[test]
    fn only_a_quiet_lane_near_the_quorum_of_a_large_committee_rests() {
        let near = &mut validator(16, 150);
        assert_eq!(count(near, 1, false), 10);
        assert_eq!(count(near, WORTH_A_PARCEL, false), 20);
        assert_eq!(count(near, 1, true), 20);
        assert_eq!(count(&mut validator(16, 250), 1, false), 20);
        assert_eq!(count(&mut validator(4, 150), 1, false), 20);
    }

    #[test]
    fn a_lane_that_was_idle_does_not_rest() {
        let (mut cx, peers) = validator(16, 150);
        cx.unix_ms = 3 * cx.tuning.fill_ms;
        assert!(Metronome::default().beats(&mut cx, &peers, 1, false));
    }

    #[test]
    fn a_lane_that_may_rest_lets_even_the_peers_that_complete_a_quorum_wait_a_little() {
        let waits = [150, 250].map(|round_trip_ms| {
            let (cx, peers) = validator(16, round_trip_ms);
            spare_ms(&cx, &peers, cx.peers(), ValidatorId(0))
        });
        assert_eq!(waits, [10, 0]);
    }

    #[test]
    fn only_the_peers_that_complete_a_quorum_have_no_time_to_spare() {
        let (mut cx, _) = validator(16, 0);
        let mut peers = Peers::new(&cx, 0);
        let round_trips = [[110; 3], [220; 3], [250; 3], [250; 3], [300; 3]];
        exchange_heartbeats(&mut cx, &mut peers, round_trips.as_flattened(), 4);
        let spare = |signers: std::ops::Range<u8>| {
            let signers = signers.map(ValidatorId).collect();
            [0, 3, 6, 11, 12].map(|peer| spare_ms(&cx, &peers, signers, ValidatorId(peer)))
        };
        assert_eq!(spare(0..10), [80, 30, 0, 0, 80]);
        assert_eq!(spare(3..13), [80, 30, 0, 0, 0], "the nearest gave no acks");
    }

    #[test]
    fn naps_are_short_only_while_a_distant_lanes_receipts_may_wait_for_them() {
        let naps = |round_trip_ms| {
            let (cx, peers) = validator(16, round_trip_ms);
            let cases = [(false, false), (false, true), (true, false)];
            cases.map(|(awaits_acks, has_hurried)| nap_ms(&cx, &peers, awaits_acks, has_hurried))
        };
        assert_eq!([naps(200), naps(250)], [[5, 2, 5], [5, 2, 1]]);
    }

    #[test]
    fn a_parcel_waits_for_two_beats_at_most_whatever_its_owner_says() {
        let mut cx = Network::new().context();
        cx.unix_ms = 810;
        let waits = [29, 30, 70, u64::MAX].map(|spare_ms| next_within(&cx, spare_ms));
        assert_eq!(waits, [None, Some(30), Some(70), Some(70)]);
    }

    #[test]
    fn a_heartbeat_falls_on_a_beat_and_leaves_with_what_its_checks_send() {
        let (mut cx, _) = validator(16, 150);
        let mut heartbeats = |sent_after_ms: u64| {
            let mut timer = HeartbeatTimer::default();
            let leaves = |ms: &u64| {
                (cx.now, cx.unix_ms, cx.out) = (*ms, *ms, Default::default());
                if timer.falls_due(&mut cx, false) {
                    cx.start(crate::job::Work::Free(Box::new(())));
                }
                if ms % 80 == sent_after_ms {
                    cx.broadcast(crate::Message::Recall(0));
                }
                timer.leaves(&mut cx)
            };
            Vec::from_iter((240..750).filter(leaves))
        };
        assert_eq!(heartbeats(3), [243, 483, 723]);
        assert_eq!(heartbeats(50), [250, 490, 730]);
    }

    #[test]
    fn the_beat_grows_with_the_committee() {
        assert_eq!(count(&mut validator(33, 250), 1, false), 10);
    }
}
