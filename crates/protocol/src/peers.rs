//! What heartbeats tell us of each peer: whether we reach it, how far it is, and what time it has.

use tidemark_types::{Epoch, ValidatorId, ValidatorSet};

use crate::context::Context;
use crate::{Event, Heartbeat, Now, PeerStatus, Phase};

/// What one peer may make us do at once, in units of about one signature, or 8 KB sent.
const ALLOWANCE: i64 = 2000;
/// How much of each account is renewed at each heartbeat. A liar that never stops fetching gets
/// about 4 MB of parcels a second, and 10 MB of batches.
const RENEWAL: [i64; 3] = [ALLOWANCE, ALLOWANCE / 16, ALLOWANCE / 4];

/// How much further off a peer may seem with each heartbeat, so that a passing queue hardly counts.
const DRIFT_MS: u64 = 100;

/// A peer has an allowance for each. Liars can make an honest peer fetch a great deal, and that
/// must not cost it its votes.
#[derive(Clone, Copy)]
pub(crate) enum Account {
    Votes,
    Parcels,
    Batches,
}

pub(crate) struct Peers {
    /// By validator. Our own entry is never heard from.
    peers: Vec<Peer>,
    /// What we add to our clock.
    correction_ms: i64,
    /// The round trip to the nearest quorum, as of the last heartbeat.
    distance_ms: u64,
}

#[derive(Default)]
struct Peer {
    last: Option<Report>,
    /// About the shortest recent round trip of heartbeats, which is what distance alone costs.
    round_trip_ms: Option<u64>,
    /// By account.
    spent: [i64; 3],
}

#[derive(Clone, Copy)]
struct Report {
    at: u64,
    phase: Phase,
    next_epoch: Epoch,
    /// Its clock is ahead of ours by at least this much, since a heartbeat takes time to come,
    least_lead_ms: i64,
    /// and by at most this much, since ours took time to get there. None if it does not hear us.
    most_lead_ms: Option<i64>,
}

impl Peers {
    pub fn new(cx: &Context) -> Self {
        Self {
            peers: cx.committee().members().map(|_| Peer::default()).collect(),
            correction_ms: 0,
            distance_ms: 0,
        }
    }

    /// Notes a heartbeat, and says whether its sender has just begun to serve.
    pub fn on_heartbeat(&mut self, now: Now, from: ValidatorId, heartbeat: &Heartbeat) -> bool {
        let report = Report {
            at: now.steady_ms,
            phase: heartbeat.phase,
            next_epoch: heartbeat.next_epoch,
            least_lead_ms: heartbeat.unix_ms.checked_signed_diff(now.unix_ms).unwrap_or(i64::MAX),
            most_lead_ms: heartbeat.your_lead_ms.map(i64::saturating_neg),
        };
        let peer = &mut self.peers[from.index()];
        if let Some(most_lead_ms) = report.most_lead_ms {
            let sample = most_lead_ms.saturating_sub(report.least_lead_ms).max(0) as u64;
            let most = peer.round_trip_ms.map_or(sample, |known| known + DRIFT_MS);
            peer.round_trip_ms = Some(sample.min(most).min(u32::MAX.into()));
        }
        let before = peer.last.replace(report);
        report.phase == Phase::Serving && before.is_none_or(|before| before.phase != Phase::Serving)
    }

    /// Charges a peer for something that it asks of us, and says whether it can afford it.
    pub fn afford(&mut self, peer: ValidatorId, account: Account, cost: usize) -> bool {
        let spent = &mut self.peers[peer.index()].spent[account as usize];
        let within = *spent < ALLOWANCE;
        if within {
            *spent += cost as i64;
        }
        within
    }

    /// Once a heartbeat: renews the allowances, and takes stock of the peers' distances and clocks.
    pub fn tick(&mut self, cx: &mut Context) {
        for (spent, renewal) in
            self.peers.iter_mut().flat_map(|peer| peer.spent.iter_mut().zip(RENEWAL))
        {
            *spent = (*spent - renewal).max(0);
        }

        self.measure_distance(cx);
        self.follow_clocks(cx);
    }

    /// While all the honest are reachable, liars can move this only between two of their round trips.
    fn measure_distance(&mut self, cx: &Context) {
        let reachable = self.reachable(cx);
        let peers = reachable.iter().filter_map(|peer| self.peers[peer.index()].round_trip_ms);
        let mut round_trips: Vec<_> = peers.chain([0]).collect();
        round_trips.sort_unstable();
        if let Some(&distance_ms) = round_trips.get(cx.committee().quorum() - 1) {
            self.distance_ms = distance_ms;
        }
    }

    /// Follows the peers' clocks if ours is far out.
    fn follow_clocks(&mut self, cx: &mut Context) {
        let (mut least, mut most): (Vec<_>, Vec<_>) = self
            .fresh(cx)
            .filter_map(|(_, report)| Some((report.least_lead_ms, report.most_lead_ms?)))
            .unzip();
        if least.len() + 1 < cx.committee().quorum() {
            return;
        }
        // An honest peer vouches for each bound. Delay can only loosen them, so it never moves a clock.
        least.sort_unstable_by(|a, b| b.cmp(a));
        most.sort_unstable();
        let (least, most) = (least[cx.committee().faults()], most[cx.committee().faults()]);
        let skew = cx.tuning.skew_ms as i64;
        let correction = match (least, most) {
            (ahead, _) if ahead > skew => ahead,
            (_, behind) if behind < -skew => behind,
            _ => 0,
        };
        if correction.abs_diff(self.correction_ms) > cx.tuning.heartbeat_ms {
            self.correction_ms = correction;
            cx.report(Event::ClockCorrected(correction));
        }
    }

    pub fn distance_ms(&self) -> u64 {
        self.distance_ms
    }

    pub fn correction_ms(&self) -> i64 {
        self.correction_ms
    }

    /// What to tell a peer of its clock, if we hear it.
    pub fn lead_ms(&self, cx: &Context, peer: ValidatorId) -> Option<i64> {
        self.peers[peer.index()]
            .last
            .filter(|report| report.is_fresh(cx))
            .map(|report| report.least_lead_ms)
    }

    /// The peers that we hear.
    pub fn heard(&self, cx: &Context) -> ValidatorSet {
        self.select(cx, |_| true)
    }

    /// The peers that we hear, that hear us, and that serve.
    pub fn reachable(&self, cx: &Context) -> ValidatorSet {
        self.select(cx, |report| report.phase == Phase::Serving && report.most_lead_ms.is_some())
    }

    /// The peers at which this epoch is final.
    pub fn past(&self, cx: &Context, epoch: Epoch) -> ValidatorSet {
        self.select(cx, |report| report.next_epoch > epoch)
    }

    pub fn statuses(&self, cx: &Context) -> Vec<PeerStatus> {
        let reachable = self.select(cx, |report| report.most_lead_ms.is_some());
        let status = |validator: ValidatorId| {
            let last = self.peers[validator.index()].last;
            PeerStatus {
                validator,
                reachable: reachable.contains(validator),
                phase: last.map(|report| report.phase),
                next_epoch: last.map_or(Epoch(0), |report| report.next_epoch),
            }
        };
        cx.peers().iter().map(status).collect()
    }

    fn select(&self, cx: &Context, wanted: impl Fn(&Report) -> bool) -> ValidatorSet {
        self.fresh(cx).filter(|(_, report)| wanted(report)).map(|(peer, _)| peer).collect()
    }

    fn fresh(&self, cx: &Context) -> impl Iterator<Item = (ValidatorId, Report)> {
        let reports = cx
            .committee()
            .members()
            .zip(&self.peers)
            .filter_map(|(id, peer)| Some((id, peer.last?)));
        reports.filter(|(_, report)| report.is_fresh(cx))
    }
}

impl Report {
    fn is_fresh(&self, cx: &Context) -> bool {
        cx.now < self.at + cx.tuning.silence_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::Network;

    /// The distance after so many heartbeats from three peers, with these round trips.
    fn distance(peers: &mut Peers, cx: &mut Context, round_trips: [i64; 3], beats: usize) -> u64 {
        for _ in 0..beats {
            for (peer, round_trip) in cx.peers().iter().zip(round_trips) {
                let heartbeat = Heartbeat {
                    phase: Phase::Serving,
                    next_epoch: Epoch(0),
                    lanes: Vec::new(),
                    unix_ms: 0,
                    your_lead_ms: Some(-round_trip),
                };
                peers.on_heartbeat(Now { unix_ms: 0, steady_ms: cx.now }, peer, &heartbeat);
            }
            peers.tick(cx);
        }
        peers.distance_ms()
    }

    #[test]
    fn the_distance_to_a_quorum_follows_a_lasting_change_and_neither_a_liar_nor_a_passing_queue() {
        let cx = &mut Network::new().context();
        let peers = &mut Peers::new(cx);
        assert_eq!(distance(peers, cx, [100, 200, i64::MAX], 100), 200);
        assert_eq!(distance(peers, cx, [100, 200, -i64::MAX], 1), 100);
        assert_eq!(distance(peers, cx, [2000; 3], 1), 200);
        assert_eq!(distance(peers, cx, [2000; 3], 20), 2000);
    }
}
