//! Simulates `tidemark rescue`, which restarts a mesh from the anchor log after more than f
//! validators have lost their disks.

use std::collections::BTreeSet;

use tidemark_lab::record::SendOutcome;
use tidemark_protocol::Record;
use tidemark_types::{Epoch, ValidatorSet};

use super::World;
use super::era::SimEra;
use crate::disk::SimDisk;
use crate::log::Rule;

impl World<'_> {
    /// Changes the disks of a stopped mesh as `tidemark rescue` does, and relaxes the checks by
    /// exactly what a rescue is documented to give up.
    pub(super) fn rescue(&mut self, lost: ValidatorSet) {
        let amendments = self.anchored_amendments();
        let next = Epoch(self.anchor_log.len() as u64);
        // The real one fetches more than this, but voting must not depend on that.
        let late_window = self.founding.genesis.limits().late_window;
        for host in &mut self.hosts {
            if lost.contains(host.id) {
                host.disk = SimDisk::empty(&self.founding.genesis);
            }
            host.disk.archive.retain(|epoch, _| *epoch < next);
            host.disk
                .keep(&self.anchor_log[next.minus(late_window).0 as usize..]);
            host.disk.wal.extend_from_slice(&amendments);
            host.disk.wal.push(Record::Rescued);
            host.backups = vec![host.disk.clone()];
        }
        self.rescued_at = Some(next);
        for sent in &mut self.clients.sends {
            if matches!(sent.outcome, SendOutcome::Receipt { deadline, .. } if deadline >= next) {
                sent.outcome = SendOutcome::Unanswered;
            }
        }
        self.conclude_watches();
        let mut era = SimEra::newest(&self.genesis, &self.founding, self.liars);
        era.watch.inherit(self.hosts.iter().map(|host| &host.disk));
        self.eras = vec![era];
    }

    /// Stands in for the audit's rule that nothing is listed twice. A submission from before a
    /// rescue may be listed once more after it, but only as late.
    pub(super) fn check_listings_around(&mut self, rescued_at: Epoch) {
        let mut listed = BTreeSet::new();
        for batch in &self.record.batches {
            let epoch = batch.header.epoch;
            for claim in batch.entries.iter().flatten().map(|entry| entry.claim) {
                if !listed.insert((claim, epoch < rescued_at)) {
                    let evidence = format_args!("batch {epoch} lists {claim:?} again");
                    self.log.fail(
                        Rule::Audit(tidemark_lab::audit::Kind::ListedTwice),
                        evidence,
                    );
                }
            }
        }
    }
}
