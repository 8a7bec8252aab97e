//! The one rule for whether a validator has a quorum. Its refusals and its readiness both follow from it.
//!
//! A receipt needs three things of a quorum: their links must work, their disks must work, and they must
//! ack our parcels. [`QuorumState`] names the first that is lacking. A delay of our own is never held
//! against a peer.

use tidemark_types::{ValidatorId, ValidatorSet};

use super::acks::OwnParcel;
use super::{LastHeartbeat, Peers};
use crate::context::Context;
use crate::event::Phase;

/// A step that makes a batch final takes several syncs in a row, and waits behind another step's. So a
/// disk has stalled only once it has let out nothing for this many of its usual syncs.
const SYNCS_IN_A_ROW: u64 = 10;

/// How far a quorum, counting ourselves, is from giving receipts. The worst comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum QuorumState {
    /// Too few serving peers are in touch with us.
    Unreachable,
    /// Enough are, but too many of them only [repeat](crate::pulse) an old heartbeat. Or they have stopped
    /// hearing us, because our own disk has stalled for longer than we repeat ours.
    DisksStalled,
    /// Enough are at work, but our parcels go without their acks. A heavy load looks the same, so
    /// submissions are still taken. A parcel with no certificate may yet be counted.
    AcksOverdue,
    /// Nothing is known to be wrong.
    Working,
}

impl Peers {
    pub fn quorum(&self, cx: &Context, is_serving: bool) -> QuorumState {
        let suffice =
            |peers: ValidatorSet| peers.len() + usize::from(is_serving) >= cx.committee().quorum();
        let at_work = self.in_touch(cx, |last| {
            let allowed_ms = self.silence_ms(cx).max(SYNCS_IN_A_ROW * last.sync_ms);
            self.listened_ms(cx) < last.first_heard.max(self.own_stall) + allowed_ms
        });
        if !suffice(self.in_touch(cx, |_| true) | self.kept_waiting(cx)) {
            QuorumState::Unreachable
        } else if !suffice(at_work) {
            QuorumState::DisksStalled
        } else if !suffice(at_work - self.acks.withholders) {
            QuorumState::AcksOverdue
        } else {
            QuorumState::Working
        }
    }

    /// Notes that our own disk has stalled. The peers' disks are not what we wait for meanwhile.
    pub fn note_own_stall(&mut self, cx: &Context) {
        self.own_stall = self.listened_ms(cx);
        self.excused_until = self.own_stall + self.silence_ms(cx);
    }

    /// Whether we have taken no step for a while, and have yet to send a heartbeat since.
    pub(super) fn is_waking(&self, cx: &Context) -> bool {
        self.listened_ms(cx) + self.paused_ms < cx.now
    }

    /// Whether that pause has lasted as long as a silence that we would hold against a peer.
    pub fn have_we_been_silent(&self, cx: &Context) -> bool {
        (self.ticked_at).is_some_and(|at| cx.now >= at + self.silence_ms(cx))
    }

    /// The serving peers that we hear, if we have only just been held up ourselves. That they do not
    /// hear us is then no fault of theirs or of the links.
    fn kept_waiting(&self, cx: &Context) -> ValidatorSet {
        let is_excused = self.is_waking(cx) || self.listened_ms(cx) < self.excused_until;
        let serves = |peer: &ValidatorId| {
            (self.of_living(cx, *peer)).is_some_and(|last| last.phase == Phase::Serving)
        };
        cx.peers()
            .iter()
            .filter(|it| is_excused && serves(it))
            .collect()
    }

    /// Follows our lane, at each heartbeat. `certified` is its last parcel with a certificate, and
    /// `awaited` is the next that could get one, with those who have acked it.
    pub fn watch_acks(
        &mut self,
        cx: &Context,
        certified: Option<OwnParcel>,
        awaited: Option<(OwnParcel, ValidatorSet)>,
    ) {
        let (now, silence_ms) = (self.listened_ms(cx), self.silence_ms(cx));
        let allowed_ms = 2 * silence_ms.max(self.patience_ms(cx));
        let in_touch = self.in_touch(cx, |_| true);
        let times = (now, silence_ms, allowed_ms);
        self.acks.update(cx, times, in_touch, certified, awaited);
    }

    /// The clock by which a peer's silence is timed. It stands still while we take no steps, as when the
    /// shell waits for a sync, since what the peers send meanwhile lies unread.
    pub(super) fn listened_ms(&self, cx: &Context) -> u64 {
        let stopped_at = self.ticked_at.map(|at| at + 2 * cx.tuning.heartbeat_ms);
        cx.now.min(stopped_at.unwrap_or(u64::MAX)) - self.paused_ms
    }

    /// The serving peers with which heartbeats, or their repeats, pass both ways.
    fn in_touch(&self, cx: &Context, wanted: impl Fn(LastHeartbeat) -> bool) -> ValidatorSet {
        let counts = |peer: &ValidatorId| {
            (self.of_living(cx, *peer)).is_some_and(|last| last.is_reachable() && wanted(last))
        };
        cx.peers().iter().filter(counts).collect()
    }
}

#[cfg(test)]
mod tests {
    use tidemark_types::{Epoch, Height};

    use super::QuorumState::{AcksOverdue, DisksStalled, Unreachable, Working};
    use super::*;
    use crate::Heartbeat;
    use crate::fixtures::{Network, exchange_heartbeats};

    fn sound() -> (Context, Peers) {
        let mut cx = Network::new().context();
        let mut peers = Peers::new(&cx, 0);
        exchange_heartbeats(&mut cx, &mut peers, &[10; 3], 10);
        assert_eq!(peers.quorum(&cx, true), Working);
        (cx, peers)
    }

    /// How long the quorum lasts, and what becomes of it, if the peers fall silent or, given the time of
    /// their syncs, only repeat themselves.
    fn outcome(cx: &mut Context, peers: &mut Peers, sync_ms: Option<u32>) -> (u64, QuorumState) {
        let start = cx.now;
        while peers.quorum(cx, true) == Working {
            beat(cx, peers, sync_ms);
        }
        (cx.now - start, peers.quorum(cx, true))
    }

    fn beat(cx: &mut Context, peers: &mut Peers, sync_ms: Option<u32>) {
        cx.now += cx.tuning.heartbeat_ms;
        for (peer, sync_ms) in cx.peers().iter().filter_map(|it| Some((it, sync_ms?))) {
            peers.on_heartbeat(cx, peer, &repeat(peers, peer, sync_ms));
        }
        peers.tick(cx, 0);
    }

    fn repeat(peers: &Peers, peer: ValidatorId, sync_ms: u32) -> Heartbeat {
        let last = peers.peers[peer.index()].last.unwrap();
        Heartbeat {
            phase: last.phase,
            version: last.version,
            next_epoch: last.next_epoch,
            has_signed: false,
            holds_from: Epoch(0),
            ping: last.ping,
            spare_ms: 0,
            holdup_ms: 0,
            reach: 0,
            is_on_trial: false,
            reaches_all: false,
            sync_ms,
            attendance: Vec::new(),
            holdings: Vec::new(),
        }
    }

    #[test]
    fn repeats_keep_a_quorum_only_for_as_long_as_their_disks_usually_take() {
        for (sync_ms, expected) in [
            (None, (1500, Unreachable)),
            (Some(0), (1500, DisksStalled)),
            (Some(60), (1500, DisksStalled)),
            (Some(500), (5000, DisksStalled)),
        ] {
            let (cx, peers) = &mut sound();
            assert_eq!(outcome(cx, peers, sync_ms), expected);
        }
    }

    #[test]
    fn our_own_pause_is_not_the_peers_silence() {
        let (cx, peers) = &mut sound();
        cx.now += 5000;
        assert_eq!(peers.quorum(cx, true), Working);
        peers.tick(cx, 0);
        assert_eq!(outcome(cx, peers, None), (1000, Unreachable));
        cx.now += 5000;
        assert_eq!(peers.quorum(cx, true), Unreachable, "it revives nobody");
    }

    #[test]
    fn our_own_stall_excuses_the_peers_disks_but_not_their_silence() {
        for (sync_ms, expected) in [(Some(0), Working), (None, Unreachable)] {
            let (cx, peers) = &mut sound();
            for _ in 0..8 {
                beat(cx, peers, sync_ms);
                peers.note_own_stall(cx);
            }
            assert_eq!(peers.quorum(cx, true), expected);
        }
    }

    /// Each peer sends a new heartbeat, which shows that it does not hear us.
    fn hear_deaf_peers(cx: &Context, peers: &mut Peers) {
        for peer in cx.peers().iter() {
            let mut heartbeat = repeat(peers, peer, 0);
            (heartbeat.ping.stamp, heartbeat.ping.echo) = (cx.now, None);
            peers.on_heartbeat(cx, peer, &heartbeat);
        }
    }

    #[test]
    fn peers_that_stop_hearing_us_while_we_are_held_up_are_no_missing_quorum() {
        for takes_steps in [true, false] {
            let (cx, peers) = &mut sound();
            for _ in 0..80 {
                cx.now += cx.tuning.heartbeat_ms;
                if takes_steps {
                    peers.note_own_stall(cx);
                    hear_deaf_peers(cx, peers);
                    peers.tick(cx, 0);
                }
            }
            let start = cx.now;
            hear_deaf_peers(cx, peers);
            while peers.quorum(cx, true) == DisksStalled {
                peers.tick(cx, 0);
                cx.now += cx.tuning.heartbeat_ms;
                hear_deaf_peers(cx, peers);
            }
            // If they still do not hear us once we have been at work again, the links are at fault.
            assert_eq!(
                (cx.now - start, peers.quorum(cx, true)),
                (1500, Unreachable)
            );
        }
    }

    #[test]
    fn withheld_acks_count_across_epochs_until_a_certificate_comes_or_an_idle_epoch_passes() {
        for is_certified in [true, false] {
            let (cx, peers) = &mut sound();
            let ackers = ValidatorSet::of(ValidatorId(0));
            for epoch in (0..=12).map(Epoch) {
                assert_eq!(peers.quorum(cx, true), Working);
                exchange_heartbeats(cx, peers, &[10; 3], 1);
                peers.watch_acks(cx, None, Some(((epoch, Height(0)), ackers)));
            }
            let start = cx.now;
            while peers.quorum(cx, true) == AcksOverdue {
                exchange_heartbeats(cx, peers, &[10; 3], 1);
                peers.watch_acks(cx, is_certified.then_some((Epoch(12), Height(0))), None);
            }
            let expected_ms = if is_certified {
                250
            } else {
                cx.epoch_ms().max(1500)
            };
            assert_eq!(cx.now - start, expected_ms);
        }
    }
}
