//! Simulates how a rescue's signers copy each other's parcels, through the anchor log.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_protocol::{ForkNote, Record};
use tidemark_types::{Epoch, Hash, Parcel, Terms, ValidatorId, ValidatorSet};

use super::World;

impl World<'_> {
    /// Gives each signer what the honest ones have kept of a reopened epoch.
    pub(super) fn copy_deposits(&mut self, signers: ValidatorSet, terms: &Terms) {
        let era = &self.eras[&terms.era()];
        let keepers = (signers - self.liars) & era.members;
        let (opened_in, mut deposits) = (self.opened_in(terms.epoch), Vec::new());
        for keeper in era.genesis.committee().members() {
            let operator = era.operator_of(keeper);
            if keepers.contains(operator) {
                let chains = self.chains(operator.index(), terms.epoch).into_iter();
                deposits.extend(chains.map(|(lane, chain)| (keeper, lane, chain)));
            }
        }
        for host in self.hosts_of(keepers) {
            let mut chains = self.chains(host, terms.epoch);
            for (keeper, lane, theirs) in deposits.iter().cloned() {
                let (ours, mut records) = (chains.entry(lane).or_default(), Vec::new());
                if let Some(rest) = theirs.strip_prefix(&ours[..]) {
                    records.extend(rest.iter().cloned().map(Record::Parcel));
                    *ours = theirs;
                } else if !ours.starts_with(&theirs) {
                    let note = ForkNote::Deposited {
                        keeper,
                        lane,
                        branch: theirs.iter().map(|it| it.header().hash()).collect(),
                        parcels: theirs.into_iter().filter(|it| !ours.contains(it)).collect(),
                    };
                    records.push(Record::ForkNote(terms.epoch, note.into()));
                }
                let records = records.into_iter().map(|it| it.in_era(opened_in));
                self.hosts[host].disk.wal.extend(records);
            }
        }
    }

    fn opened_in(&self, epoch: Epoch) -> u64 {
        self.genesis.lanes_of(epoch).editions().committee.number
    }

    /// The chain that a disk follows in each lane of an epoch.
    fn chains(&self, host: usize, epoch: Epoch) -> BTreeMap<ValidatorId, Vec<Arc<Parcel>>> {
        let opened_in = self.opened_in(epoch);
        let mut chains = BTreeMap::<_, Vec<Arc<Parcel>>>::new();
        for (era, record) in self.hosts[host]
            .disk
            .wal
            .iter()
            .cloned()
            .map(Record::split_era)
        {
            if let Record::Parcel(parcel) = record
                && era >= opened_in
                && parcel.header().epoch == epoch
            {
                let chain = chains.entry(parcel.header().lane).or_default();
                if parcel.header().previous
                    == chain.last().map_or(Hash::ZERO, |it| it.header().hash())
                {
                    chain.push(parcel);
                }
            }
        }
        chains
    }
}
