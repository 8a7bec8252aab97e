//! The operators' part in a rescue, as `rescue sign` does it.

use std::sync::Arc;

use tidemark_protocol::{Record, RescueRefusal, Rescuer, Writes};
use tidemark_types::api::Offer;
use tidemark_types::{AmendmentKind, Epoch, FinalBatch, Handover, Rescue, SignedRescue, Teller};

use super::{Host, World};

impl Host {
    /// Copies a step's batches to the key folder, with the amendments that they name.
    pub(super) fn hold(&mut self, writes: &Writes) {
        self.secrets.recipes.extend_from_slice(&writes.recipes);
        for whole in &writes.batches {
            let Offer { batch, results } = Offer::from(&**whole);
            let editions = batch.header.schedule.newest().editions;
            let named = AmendmentKind::ALL.map(|it| editions.of(it).hash);
            let stored = self.data.wal.iter().filter_map(Record::amendment);
            for signed in stored.filter(|it| named.contains(&it.amendment.hash())) {
                self.secrets.amendments.insert(signed);
            }
            let copy = Arc::new(FinalBatch::hollow(batch, results));
            self.secrets.batches.insert(copy.epoch(), copy);
        }
    }
}

impl World {
    /// The last resort: the signers' key folders have lost their copies, and the operators give up
    /// every batch that their data folders lack.
    pub fn rescue(&mut self, signers: &[usize]) {
        (signers.iter()).for_each(|it| self.hosts[*it].secrets.batches.clear());
        self.try_rescue(signers, Epoch(u64::MAX)).unwrap();
    }

    /// Has these machines' operators stop them and sign a rescue, which the anchor log takes unless
    /// one of them is refused.
    pub fn try_rescue(
        &mut self,
        signers: &[usize],
        give_up_before: Epoch,
    ) -> Result<(), RescueRefusal> {
        self.stop(signers);
        while signers.iter().any(|it| self.anchor_a_copy(*it)) {}
        let last = self.log.last().map(|it| it.header().clone());
        let rescue = Rescue::after(&self.log.genesis, last);
        for &signer in signers {
            let Host { key, secrets, .. } = &self.hosts[signer];
            let ends = self.copies(signer).map(|it| it.epoch().next());
            let rescuer = Rescuer {
                key: key.public(),
                has_share: true,
                held_before: ends.max().unwrap_or_default(),
                final_before: secrets.final_before,
                witnessed_before: None,
                give_up_before,
                log_takes_batches: true,
                log_wants_headers: false,
            };
            rescuer.may_sign(&rescue, &self.log.genesis)?;
        }
        let mut signatures = Vec::new();
        for &signer in signers {
            let Host {
                key, data, secrets, ..
            } = &mut self.hosts[signer];
            data.extend_towards(&self.log, &secrets.recipes);
            signatures.push(rescue.approve(&self.founding, key));
            // The real log gives these back after the start.
            data.wal.extend_from_slice(&self.log.wal);
            let eras = rescue.eras(&self.log.genesis).into_iter();
            data.wal
                .extend(eras.map(|era| Record::first_start().in_era(era)));
        }
        let rescue = Handover::Rescue(Arc::new(SignedRescue { rescue, signatures }));
        assert_eq!(self.log.genesis.believe(&[rescue], Teller::Log).len(), 1);
        Ok(())
    }

    /// The batches in a machine's data folder and then its key folder, less any that have been replaced.
    fn copies(&self, host: usize) -> impl Iterator<Item = &Arc<FinalBatch>> {
        let Host { data, secrets, .. } = &self.hosts[host];
        let all = data.archive.values().chain(secrets.batches.values());
        all.filter(|it| self.log.genesis.replaced_from(it.header()).is_none())
    }

    /// Gives the log its next batch, and returns whether this machine has that.
    fn anchor_a_copy(&mut self, host: usize) -> bool {
        let next = self.copies(host).find(|it| it.epoch() == self.log.next());
        let Some(batch) = next.cloned() else {
            return false;
        };
        batch.signed.verify(&self.log.genesis).unwrap();
        self.log.genesis.follow(&batch.signed).unwrap();
        let named = batch.header().schedule.newest().editions.registry.hash;
        let amendment = self.hosts[host].secrets.amendments.get(&named).cloned();
        self.log.wal.extend(amendment.map(Record::Amendment));
        self.log.wal.dedup();
        self.log.archive.insert(batch.epoch(), batch);
        true
    }
}
