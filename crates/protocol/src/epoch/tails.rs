//! How much of a lane we accept beyond its last certificate. That part is the lane's *tail*.
//!
//! Whatever we ack, our digest lists, and every validator may have to fetch it from us while the
//! epoch's batch waits. So a liar that hands us a whole lead just before the cutoff, and nobody else,
//! would set the pace. Yet an honest lane needs a long tail when its clients rush at the cutoff.
//! What tells them apart is that the honest lane carries much all the time. So a tail may have:
//!
//! - a little in any case;
//! - more while there is time left for the others to fetch it;
//! - and the lane's share, by what it has lately had certified, of one allowance for the whole mesh.
//!   A lane loses that share for some epochs if many validators lacked a long tail of it.
//!
//! This is each validator's own policy. What it holds back is not refused: it is accepted as soon as a
//! later parcel shows a certificate, or a digest has listed it for a while.

use tidemark_types::{Epoch, Height, ValidatorId};

use super::lanes::Lanes;
use crate::context::Context;
use crate::digest::Digest;

/// The mesh's allowance, in leads. It fits a rush of a quarter of an epoch's rated load.
const SHARED_LEADS: u64 = 3;
/// For how many epochs a lane loses its share. With f liars taking turns, that leaves one an epoch.
const PENALTY_EPOCHS: u32 = 8;

pub(crate) struct Tails {
    /// By lane.
    records: Vec<LaneRecord>,
    /// The sum of every lane's volume.
    total: u64,
}

#[derive(Clone, Copy, Default)]
struct LaneRecord {
    /// Certified submissions: in the last epoch to become final, and in the open ones.
    before: u64,
    open: u64,
    penalized_until: Epoch,
}

impl Tails {
    pub fn new(cx: &Context) -> Self {
        Self { records: vec![LaneRecord::default(); cx.committee().size()], total: 0 }
    }

    /// How many submissions a lane's tail may have now. `distance_ms` is the round trip to a quorum.
    pub fn allowance(
        &self,
        cx: &Context,
        epoch: Epoch,
        lane: ValidatorId,
        distance_ms: u64,
    ) -> u64 {
        let (record, lead) = (self.records[lane.index()], u64::from(cx.limits().lead_submissions));
        let left_ms = cx.genesis.cutoff_ms(epoch).saturating_sub(cx.unix_ms).min(cx.epoch_ms());
        let for_time = 3 * lead * left_ms / cx.epoch_ms();
        let volume = if epoch < record.penalized_until { 0 } else { record.before + record.open };
        // No lane rushes more than it has carried, however little the others carry.
        let share = (SHARED_LEADS * lead * volume / self.total.max(1)).min(volume);
        // Certificates come later on slow links, so every tail is longer.
        (least(cx) + for_time + share) * (1 + distance_ms / 1000)
    }

    /// Once a heartbeat: takes stock of what the open epochs have had certified.
    pub fn measure<'a>(&mut self, cx: &Context, open: impl Iterator<Item = &'a Lanes> + Clone) {
        for (lane, record) in cx.committee().members().zip(&mut self.records) {
            record.open = open.clone().map(|lanes| certified(lanes, lane)).sum();
        }
        self.total = self.records.iter().map(|record| record.before + record.open).sum();
    }

    /// Learns from an epoch that has become final, and from the digests that were heard in it.
    pub fn learn(&mut self, cx: &Context, ours: &Digest, lanes: &Lanes, heard: &[&Digest]) {
        for (lane, record) in cx.committee().members().zip(&mut self.records) {
            record.before = certified(lanes, lane);
            // Liars may list nothing, so it takes our own digest, or f + 1, to show that a tail was lacked.
            let mut heights: Vec<_> = heard.iter().map(|digest| digest.height(lane)).collect();
            heights.sort_unstable();
            let listed = ours.height(lane);
            let lacked_from =
                heights.get(cx.committee().faults()).map_or(listed, |it| listed.min(*it));
            let longest = heights.last().map_or(listed, |it| listed.max(*it));
            if u64::from(lanes[lane].submissions_between(lacked_from, longest)) > 2 * least(cx) {
                record.penalized_until = ours.epoch.plus(1 + PENALTY_EPOCHS);
            }
        }
    }
}

/// The tail that any lane may have. A lane shows a certificate only once it covers some hundreds.
fn least(cx: &Context) -> u64 {
    u64::from(cx.limits().lead_submissions / 32).max(384)
}

fn certified(lanes: &Lanes, lane: ValidatorId) -> u64 {
    lanes[lane].submissions_between(Height(0), lanes[lane].certified_height()).into()
}
