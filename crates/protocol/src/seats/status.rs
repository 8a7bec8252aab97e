//! What the process reports of itself, to the shell and to the follower.

use std::collections::BTreeMap;
use std::ops::Range;

use tidemark_types::{Epoch, Evidence, PublicKey, ValidatorSet};

use super::Seats;
use super::setup::SeatObstacle;
use crate::follower::Seating;
use crate::query::Source;
use crate::{Freshness, Machine, MachineStatus, Now, Phase};

/// The state of a process, across all its seats.
#[derive(Clone, Debug)]
pub struct ProcessStatus {
    /// The era and status of the seat that acts now, or `None` if the process only observes.
    pub seat: Option<(u64, MachineStatus)>,
    /// The first epoch that is not final here.
    pub next_epoch: Epoch,
    /// What it may tell readers without proof.
    pub freshness: Freshness,
    /// The validators of the newest era that it hears, as peers or as servers.
    pub answered: ValidatorSet,
    /// Whether a seat in the next era would have to sit out, because the disk was lost.
    pub has_forgotten: bool,
    /// Whether it has lost its disk, and has yet to fetch a batch that at most f peers hold. It votes,
    /// but must not say that it has recovered, or the last copy might be on the next disk to go.
    pub lacks_scarce_batch: bool,
    /// Whether it has had to sit out since the last rescue, because the disk was lost.
    pub has_sat_out: bool,
    /// If so, or if a rescue may have spared it that, the epoch from which over f peers hold every batch.
    pub plentiful_from: Option<Epoch>,
    /// The peers that it hears, once it has waited a while for the rest.
    pub present: Option<Vec<PublicKey>>,
    /// Whether it may still lack a scarce batch. The shell keeps this on disk for the next start.
    pub is_refilling: bool,
    /// Some of the holes in the archive that no source has been able to fill.
    pub wanted: Vec<Range<Epoch>>,
    /// A seat that it cannot take, and why.
    pub obstacle: Option<(u64, SeatObstacle)>,
    /// The archive may delete the batches before this epoch, and no others.
    pub keep_from: Epoch,
    /// The history is complete without the batches before this epoch.
    pub kept_from: Epoch,
    /// The anchor log has shown that it holds the batches before this epoch, although the archive may not.
    pub anchored_before: Epoch,
    /// Whether it has learned of a rescue. It then does nothing more, since it may hold batches and
    /// eras that the rescue replaced. The shell must start it afresh, and at each start must cut the
    /// archive where [`tidemark_types::Genesis::replaced_from`] says.
    pub must_restart: bool,
}

impl<M: Machine> Seats<M> {
    /// The state of the process. As with [`Machine::status`], it must not be shown to anyone until
    /// the last step is synced.
    pub fn status(&self, now: Now) -> ProcessStatus {
        let at_work = self.seats.iter().filter(|(era, _)| !self.is_over(**era));
        let mut statuses = at_work.map(|(era, seat)| (*era, seat.status(now)));
        let mut seat = statuses.next().filter(|(era, _)| self.has_begun(now, *era));
        if let Some((_, status)) = &mut seat {
            for (_, next) in statuses {
                // An operator may take down another validator once this one says that it votes. So it
                // must not say so while its next seat has yet to sit out.
                if next.phase == Phase::Recovering {
                    status.phase = Phase::Recovering;
                }
                status.is_shut &= next.is_shut || !next.quorum || next.phase != Phase::Serving;
            }
        }
        let agreements = self.follower.ledger().schedule().agreements;
        let has_forgotten =
            self.setup.key.is_some() && self.seat_records.has_forgotten(self.genesis(), agreements);
        let mut freshness = (self.follower).freshness(now, seat.as_ref(), self.obstacle.is_some());
        if self.must_restart {
            freshness = Freshness::default();
        } else if seat.is_none() && has_forgotten {
            freshness = Freshness {
                is_informed: freshness.is_informed,
                ..Freshness::default()
            };
        }
        let has_sat_out = self.seat_records.has_sat_out();
        let is_rescued = self.setup.key.is_some() && self.genesis().last_restart().is_some();
        let has_waited = !self.follower.awaits_the_silent(now.steady_ms);
        let present = seat.iter().flat_map(|(era, it)| {
            let era = self.genesis().numbered(*era);
            let heard = it.peers.iter().filter(|it| it.reachable);
            heard.filter_map(move |it| {
                Some(
                    era?.membership
                        .council()
                        .validators
                        .get(it.validator.index())?
                        .key,
                )
            })
        });
        let no_room = (seat.as_ref())
            .filter(|_| self.follower.horizon().lacks_room)
            .map(|(era, _)| (*era, SeatObstacle::Room));
        ProcessStatus {
            present: has_waited.then(|| present.collect()),
            seat,
            next_epoch: self.next_epoch(),
            freshness,
            answered: self.follower.answered(now),
            has_forgotten,
            lacks_scarce_batch: self.follower.lacks_scarce_batch(now.steady_ms),
            has_sat_out,
            plentiful_from: (has_sat_out || is_rescued).then(|| self.follower.plentiful_from()),
            is_refilling: self.follower.is_refilling,
            wanted: self.follower.wanted(),
            obstacle: self.obstacle.or(no_room),
            keep_from: self.follower.keep_from(),
            kept_from: self.follower.kept_from(),
            anchored_before: self.follower.anchored_before(),
            must_restart: self.must_restart,
        }
    }

    /// The newest evidence against each validator that has forked, in the eras where we have a
    /// seat.
    pub fn evidence(&self) -> Vec<Evidence> {
        self.seats.values().flat_map(Machine::evidence).collect()
    }

    pub(super) fn seating(&self, now: Now) -> Seating {
        let next_era = self.genesis().at(self.next_epoch()).number();
        let mut seating = Seating {
            peers: Vec::new(),
            is_voting: false,
            is_recovering: false,
            patience_ms: self.setup.tuning.silence_ms / 2,
            round_trips: BTreeMap::new(),
        };
        for (era, seat) in &self.seats {
            let status = seat.status(now);
            let peers = status.peers.iter().map(|it| it.validator).collect();
            seating.peers.push((*era, peers));
            for peer in &status.peers {
                let source = Source::Peer(*era, peer.validator);
                (seating.round_trips).extend(peer.round_trip_ms.map(|ms| (source, ms)));
            }
            seating.is_recovering |= status.phase == Phase::Recovering;
            if status.quorum {
                seating.patience_ms = status.patience_ms;
                seating.is_voting |= *era == next_era && status.phase == Phase::Serving;
            }
        }
        // Its peers are heard as they would be from a seat.
        if let Some(era) = self.benched_in().and_then(|it| self.genesis().numbered(it)) {
            let (all, me) = (era.membership.committee(), self.setup.place_in(era));
            let peers = all.members().filter(|it| Some(*it) != me);
            seating.peers.push((era.number(), peers.collect()));
        }
        seating
    }
}
