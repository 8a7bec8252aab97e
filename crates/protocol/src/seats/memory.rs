//! Which of the journal's records belong to which seat, and whether a seat that has none is new or
//! has forgotten. `docs/committee.md` proves the rule.

use std::collections::BTreeMap;

use tidemark_types::{AmendmentLog, Genesis};

use crate::{Archived, Record, Standing};

#[derive(Default)]
pub(super) struct Memory {
    /// By era, the records of the seats that have not been taken since the start.
    untaken: BTreeMap<u64, Vec<Record>>,
    /// By era, the last standing that was written. `init` writes one for era 0, whoever runs it.
    standings: BTreeMap<u64, Standing>,
    /// Every seat starts with all of these.
    amendments: AmendmentLog,
}

impl Memory {
    pub fn new(journal: Vec<Record>) -> Self {
        let mut memory = Self::default();
        for (era, record) in journal.into_iter().map(Record::split_era) {
            memory.note(era, &record);
            if !record.is_permanent() {
                memory.untaken.entry(era).or_default().push(record);
            }
        }
        memory
    }

    /// Takes note of what the seat in an era writes.
    pub fn note(&mut self, era: u64, record: &Record) {
        match record {
            Record::Standing(standing) => _ = self.standings.insert(era, *standing),
            Record::Amendment(signed) => _ = self.amendments.insert(signed.clone()),
            _ => {}
        }
    }

    pub fn drop_records_before(&mut self, era: u64) {
        self.untaken.retain(|of, _| *of >= era);
    }

    /// The records that a seat starts from. A new seat's begin as `init` would have begun them.
    pub fn take_records(&mut self, genesis: &Genesis, era: u64) -> Vec<Record> {
        let is_new = !self.standings.contains_key(&era) && self.never_acted_in(genesis, era);
        let mark = is_new.then(Record::first_start);
        let (own, amendments) = (self.untaken.remove(&era), self.amendments.iter().cloned());
        let shared = amendments.map(Record::Amendment);
        mark.into_iter().chain(own.into_iter().flatten()).chain(shared).collect()
    }

    /// Whether a seat would count as forgotten, if a batch with this many agreements announced it.
    pub fn has_forgotten(&self, genesis: &Genesis, agreements: u64) -> bool {
        let last = self.standings.last_key_value();
        !last.is_some_and(|(era, last)| was_whole(last, handover_of(genesis, *era, agreements)))
    }

    /// Whether the last seat of which anything is known was whole when its era was handed over.
    fn never_acted_in(&self, genesis: &Genesis, era: u64) -> bool {
        let last = self.standings.range(..era).next_back();
        last.is_some_and(|(era, last)| was_whole(last, handover_of(genesis, *era, 0)))
    }
}

fn was_whole(standing: &Standing, agreements: u64) -> bool {
    standing.archived != Archived::Forgotten && standing.sit_out <= agreements
}

/// How many agreements there were when an era was handed over, or `otherwise` if it has not been.
fn handover_of(genesis: &Genesis, era: u64, otherwise: u64) -> u64 {
    let handover = genesis.handovers_after(era).next();
    handover.map_or(otherwise, |signed| signed.header.schedule.agreements)
}
