//! The clients post the receipts that a rescue did not have to honour, and the mesh must then list their votes.

use tidemark_protocol::ShellInput;
use tidemark_types::api::RedeemRequest;
use tidemark_types::{Epoch, Receipt};

use super::World;
use super::host::Local;
use super::inbox::Arrival;

impl World<'_> {
    /// Whether the chain says that a rescue gave up this epoch.
    pub(super) fn is_given_up(&self, epoch: Epoch) -> bool {
        (self.chain.get(epoch.0 as usize)).is_some_and(|it| it.header().is_given_up())
    }

    /// The genuine receipts of epochs that were reopened or given up, whose votes no batch lists.
    fn unredeemed(&self) -> impl Iterator<Item = &Receipt> {
        self.clients.forgiven.iter().filter(|receipt| {
            let (claim, deadline) = (receipt.claim(), receipt.deadline());
            // A lost amendment may have given out any other number.
            let founding = self.genesis.eras()[0].membership.registry();
            let is_founding = founding.submitter(claim.submitter).is_some()
                && founding.project(claim.project).is_some();
            (self.genesis.redeems_receipts_of(deadline)
                || self.is_given_up(deadline) && is_founding)
                && !self.chain.iter().any(|it| it.lists(claim))
                && (RedeemRequest::of(std::slice::from_ref(receipt)).verify(&self.genesis)).is_ok()
        })
    }

    /// Posts those that have missed their deadline, to each validator in turn.
    pub(super) fn post_receipts(&mut self) {
        let is_overdue = |it: &&Receipt| it.deadline().0 < self.chain.len() as u64;
        let overdue = self.unredeemed().filter(is_overdue);
        let receipts = Vec::from_iter(overdue.take(RedeemRequest::MOST).cloned());
        if !receipts.is_empty() {
            let (now, members) = (
                self.agenda.now(),
                Vec::from_iter(self.newest_era().members.iter()),
            );
            let turn = (10 * now / self.scenario.scale.epoch_ms()) as usize;
            let input = Arrival::Shell(ShellInput::Redeem(RedeemRequest::of(&receipts)));
            self.later(
                now,
                members[turn % members.len()].index(),
                Local::Input(input),
            );
        }
    }

    /// A receipt that has yet to be redeemed, although no honest validator need abstain.
    pub(super) fn owed_redemption(&self) -> Option<&Receipt> {
        self.unredeemed().find(|receipt| {
            (self.newest_era().members - self.liars).iter().all(|id| {
                let disk = &self.hosts[id.index()].disk;
                let searched = disk
                    .listings
                    .searched_before(&self.genesis, receipt.claim());
                searched.is_some_and(|it| it >= disk.next_epoch() || disk.archive.contains_key(&it))
            })
        })
    }
}
