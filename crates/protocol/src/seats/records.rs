//! Divides the records of the write-ahead log among the seats of a process.
//!
//! A seat with no records may be *new*, and may then vote at once. Or its records may have been
//! lost with the disk, in which case it has *forgotten*, and must first sit out. The last seat that has
//! records decides which. If that has forgotten nothing, or learned how long to sit out before its era
//! was nearly over, the new seat sits out only for what is left of that. `docs/committee.md` proves this rule.

use std::collections::BTreeMap;

use tidemark_types::{AmendmentLog, Genesis, Rescue};

use crate::{Archived, Record, RestartState};

#[derive(Default)]
pub(super) struct SeatRecords {
    /// By era, the records of the seats that have not been started since this process started.
    untaken: BTreeMap<u64, Vec<Record>>,
    /// By era, the last restart state that was written. `tidemark init` writes one for era 0, even
    /// for a process that has no seat in that era.
    restart_states: BTreeMap<u64, RestartState>,
    /// The amendments on disk. They belong to no era, so every seat starts with all of them.
    pub amendments: AmendmentLog,
}

impl SeatRecords {
    pub fn new(wal: Vec<Record>) -> Self {
        let mut seat_records = Self::default();
        for (era, record) in wal.into_iter().map(Record::split_era) {
            seat_records.note(era, &record);
            if !record.is_permanent() {
                seat_records.untaken.entry(era).or_default().push(record);
            }
        }
        seat_records
    }

    /// Takes note of what the seat in an era writes.
    pub fn note(&mut self, era: u64, record: &Record) {
        match record {
            Record::RestartState(restart_state) => {
                _ = self.restart_states.insert(era, *restart_state)
            }
            Record::Amendment(signed) => _ = self.amendments.insert(signed.clone()),
            _ => {}
        }
    }

    /// The first era of the last rescue that this disk knows of, or 0. The operator may only have
    /// signed it, and so promised to stay out of the eras before it.
    pub fn rescued_era(&self) -> u64 {
        let last = self.restart_states.keys().next_back().unwrap_or(&0);
        last - last % Rescue::STRIDE
    }

    /// Whether the last seat to have records has got as far as announcing a start from this disk.
    pub fn has_started(&self) -> bool {
        let last = self.restart_states.values().next_back();
        last.is_some_and(|it| it.position.incarnation > 0 && it.archived != Archived::Forgotten)
    }

    /// Has every seat count as forgotten, and returns the records that say so. A rescue after the
    /// `newest` era, which the operator has only signed, is left as it is.
    pub fn forget(&mut self, newest: u64) -> Vec<Record> {
        let next_rescue = newest - newest % Rescue::STRIDE + Rescue::STRIDE;
        let mut marks = Vec::new();
        for (&era, state) in self.restart_states.range_mut(..next_rescue) {
            state.archived = Archived::Forgotten;
            let mark = Record::RestartState(*state);
            marks.push(mark.clone().in_era(era));
            self.untaken.entry(era).or_default().push(mark);
        }
        marks
    }

    /// Whether a seat has had to sit out since the last rescue, because the disk was lost.
    pub fn has_sat_out(&self) -> bool {
        let mut since = self.restart_states.range(self.rescued_era()..);
        since.any(|(_, state)| state.sit_out > 0)
    }

    /// Gives the parcels of the epochs that the last rescue reopened to the seats that reopen them,
    /// with the record of whether we attended those epochs.
    pub fn pass_on_parcels(&mut self, genesis: &Genesis) {
        let Some(restart) = genesis.last_restart() else {
            return;
        };
        for terms in &restart.schedule.open {
            // A disk may still hold parcels from before an earlier rescue, which opened the epoch
            // afresh.
            let opened_in = genesis.lanes_of(terms.epoch).editions().committee.number;
            let is_kept = |it: &mut Record| it.lane().is_some_and(|it| it.0 == terms.epoch);
            let ended = self.untaken.range_mut(opened_in..restart.era);
            let parcels = Vec::from_iter(ended.flat_map(|(_, it)| it.extract_if(.., is_kept)));
            let records = self.untaken.entry(terms.era()).or_default();
            records.splice(..0, parcels);
        }
    }

    pub fn drop_records_before(&mut self, era: u64) {
        self.untaken.retain(|of, _| *of >= era);
    }

    /// The records that a seat starts from. A new seat gets a record like the one that `tidemark init`
    /// writes, so that it does not take itself for one that has lost its disk.
    pub fn take_records(&mut self, genesis: &Genesis, era: u64) -> Vec<Record> {
        let inherited = self.inherited_in(genesis, era);
        let mark = inherited.filter(|_| !self.restart_states.contains_key(&era));
        let mark = mark.map(Record::RestartState);
        let (own, amendments) = (self.untaken.remove(&era), self.amendments.iter().cloned());
        let shared = amendments.map(Record::Amendment);
        mark.into_iter()
            .chain(own.into_iter().flatten())
            .chain(shared)
            .collect()
    }

    /// Whether a seat in the next era would count as forgotten, if the present one ended at this
    /// number of agreements.
    pub fn has_forgotten(&self, genesis: &Genesis, agreements: u64) -> bool {
        let last = self.restart_states.last_key_value();
        !last.is_some_and(|(era, last)| was_whole(last, end_of(genesis, *era, agreements)))
    }

    /// The state in which a seat with no records begins, unless it counts as forgotten.
    fn inherited_in(&self, genesis: &Genesis, era: u64) -> Option<RestartState> {
        let (last_era, last) = self.restart_states.range(..era).next_back()?;
        let end = end_of(genesis, *last_era, 0);
        // A quorum reported at most `end - 2` agreements, so the next era had made no batch by then.
        let is_rescued = era / Rescue::STRIDE > last_era / Rescue::STRIDE;
        let beyond = u64::from(genesis.limits().window - 1) * u64::from(!is_rescued);
        was_whole(last, end + beyond).then(|| RestartState {
            sit_out: if last.sit_out > end { last.sit_out } else { 0 },
            ..RestartState::default()
        })
    }

    /// Whether there are records of an era after this one.
    pub fn knows_beyond(&self, era: u64) -> bool {
        self.restart_states.keys().next_back() > Some(&era)
    }
}

/// Whether this is the mark that an operator wrote, on signing a rescue during a handover, for a second
/// era that the rescue did not begin in the end. It would pass for the last seat's state.
pub(super) fn is_void_mark(genesis: &Genesis, record: &Record) -> bool {
    let Record::InEra(era, inner) = record else {
        return false;
    };
    let is_rescued = |era| genesis.numbered(era).is_some_and(|it| it.restart.is_some());
    // Damage to the write-ahead log adds a copy of the mark that says "forgotten". In an era that a
    // handover has begun since, that may be a real seat's.
    let forgotten = Record::RestartState(RestartState {
        archived: Archived::Forgotten,
        ..RestartState::default()
    });
    let is_mark = **inner == Record::first_start()
        || **inner == forgotten && genesis.numbered(*era).is_none();
    is_mark && is_rescued(era - era % Rescue::STRIDE) && !is_rescued(*era)
}

/// Whether a seat had forgotten nothing, or was due to finish sitting out by this many agreements.
fn was_whole(restart_state: &RestartState, agreements: u64) -> bool {
    restart_state.archived != Archived::Forgotten && restart_state.sit_out <= agreements
}

/// The number of agreements at the end of an era, or `otherwise` if its end is not known yet.
fn end_of(genesis: &Genesis, era: u64, otherwise: u64) -> u64 {
    let next = genesis.eras().iter().find(|next| next.number() > era);
    next.map_or(otherwise, |next| next.agreements_before)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tidemark_types::{Epoch, Handover, Parcel, Schedule, SignedRescue};

    use super::*;
    use crate::fixtures::{Network, no_signatures};
    use crate::reduce::gap;

    /// A genesis whose first two eras end with the 12th agreement and with the 22nd.
    fn three_eras() -> Genesis {
        let mut genesis = Network::new().genesis;
        for era in 1..=2 {
            let mut schedule = Schedule {
                agreements: 10 * era,
                ..Schedule::at_genesis(&genesis)
            };
            schedule
                .open
                .iter_mut()
                .for_each(|terms| terms.epoch.0 += 10 * era);
            schedule.open[2].editions.committee.number = era;
            let mut batch = gap(Epoch(10 * era - 1), genesis.hash(), schedule);
            batch.header.handover = Some(Arc::new(genesis.council().clone()));
            genesis
                .follow_trusted(&batch.with_signatures(no_signatures()).signed)
                .unwrap();
        }
        genesis
    }

    /// Whether a seat in each era would start with a restart state, and so would not count as
    /// forgotten.
    fn starts_whole(wal: &[(u64, RestartState)]) -> [bool; 3] {
        let wal = wal
            .iter()
            .map(|(era, it)| Record::RestartState(*it).in_era(*era));
        let (genesis, mut seat_records) = (three_eras(), SeatRecords::new(wal.collect()));
        let is_whole = |it: &Record| *it == Record::first_start();
        [0, 1, 2].map(|era| match &seat_records.take_records(&genesis, era)[..] {
            [mark] if !seat_records.restart_states.contains_key(&era) => is_whole(mark),
            records => !records.is_empty(),
        })
    }

    #[test]
    fn a_seat_inherits_a_sitting_out_that_was_fixed_before_its_era_could_have_made_a_batch() {
        for (sit_out, is_inherited) in [(13, true), (14, true), (15, false)] {
            let state = Record::RestartState(RestartState {
                sit_out,
                ..RestartState::default()
            });
            let records = SeatRecords::new(vec![state.clone()]).take_records(&three_eras(), 1);
            assert_eq!(records, Vec::from_iter(is_inherited.then_some(state)));
        }
    }

    /// Before the first rescue, the anchor log was so far behind that epoch 4 was open in era 0. The
    /// rescued mesh opened it afresh, and a second rescue reopens it.
    #[test]
    fn a_second_rescue_does_not_bring_back_the_parcels_that_the_first_replaced() {
        let network = Network::new();
        let chain = network.batches(2);
        let mut genesis = network.rescued_after(chain[0].header());
        let mut last = chain[1].header().clone();
        let editions = genesis.newest().membership.editions();
        (last.schedule.open.iter_mut()).for_each(|terms| terms.editions = editions);
        let (rescue, signatures) = (Rescue::after(&genesis, Some(last)), Vec::new());
        let second = Handover::Rescue(Arc::new(SignedRescue { rescue, signatures }));
        genesis.restore(&second).unwrap();

        let parcel = |epoch| {
            let change = |it: &mut Parcel| it.signed.header.epoch = Epoch(epoch);
            Record::Parcel(network.edit(&network.parcel(None, &[]), change).shared())
        };
        let mut seat_records = SeatRecords::new(vec![parcel(3), parcel(4)]);
        seat_records.pass_on_parcels(&genesis);
        let records = seat_records.take_records(&genesis, 2 * Rescue::STRIDE);
        assert_eq!(records, [parcel(3)]);
    }

    #[test]
    fn every_seat_on_an_empty_disk_has_forgotten_and_none_on_one_that_was_initialised() {
        assert_eq!(starts_whole(&[]), [false; 3]);
        assert_eq!(starts_whole(&[(0, RestartState::default())]), [true; 3]);
    }

    #[test]
    fn a_seat_is_new_only_if_the_last_had_sat_out_by_the_end_of_its_era() {
        let until = |sit_out| RestartState {
            sit_out,
            ..RestartState::default()
        };
        assert_eq!(starts_whole(&[(0, until(12))])[1..], [true, true]);
        // The committee of era 0 need not know how far era 1 has got, so it vouches for no later era.
        assert_eq!(starts_whole(&[(0, until(13))])[1..], [false, false]);
        assert!(starts_whole(&[(0, until(13)), (1, until(22))])[2]);
        let undecided = RestartState {
            archived: Archived::Forgotten,
            ..RestartState::default()
        };
        assert!(!starts_whole(&[(0, RestartState::default()), (1, undecided)])[2]);
    }
}
