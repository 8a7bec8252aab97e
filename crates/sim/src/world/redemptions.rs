//! The clients post the receipts that a rescue did not have to honour, and the mesh must then list their votes.

use tidemark_protocol::ShellInput;
use tidemark_types::Receipt;
use tidemark_types::api::RedeemRequest;

use super::World;
use super::host::Local;
use super::inbox::Arrival;

impl World<'_> {
    /// The valid receipts of reopened epochs whose votes no batch lists.
    fn unredeemed(&self) -> impl Iterator<Item = &Receipt> {
        self.clients.forgiven.iter().filter(|receipt| {
            self.genesis.redeems_receipts_of(receipt.deadline())
                && !self.chain.iter().any(|it| it.lists(receipt.claim()))
                && receipt.verify(&self.genesis).is_ok()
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
