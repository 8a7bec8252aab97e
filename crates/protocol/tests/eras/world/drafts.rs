//! Amendments that keep the founders in office, and change only what a test says.

use tidemark_types::SignedAmendment;

use super::*;

impl World {
    /// An amendment to the newest council that all the founders have signed.
    pub fn draft(&self, expires: Epoch, change: impl FnOnce(&mut Council)) -> Arc<SignedAmendment> {
        let present = &self.log.genesis.newest().membership;
        let mut council = present.council().clone();
        change(&mut council);
        let amendment = present.draft(Change::Committee(council), expires);
        Arc::new(amendment.sign(present, FOUNDERS.map(|it| &self.hosts[it].key)))
    }

    /// Hands an amendment to these machines.
    pub fn hand_in(&mut self, hosts: &[usize], signed: &Arc<SignedAmendment>) {
        let era = self.log.genesis.newest().number();
        for &host in hosts {
            let input = Input::Amendment(signed.clone());
            self.hosts[host].inbox.push((era, input));
        }
    }

    /// A new coin for the founders, of which none has its share yet.
    pub fn new_coin(&self) -> (Vec<u8>, Vec<Vec<u8>>) {
        let dealers = FOUNDERS.map(|it| self.hosts[FOUNDERS.len() + it].key.clone());
        let coin = tidemark_ceremony::in_memory(&dealers);
        (coin.public, coin.shares)
    }

    pub fn give_share(&mut self, host: usize, share: &[u8]) {
        let Host { secrets, heard, .. } = &mut self.hosts[host];
        secrets.shares.push(share.into());
        heard.push(ShellInput::Shares(secrets.shares.clone()));
    }

    /// Leaves a machine with no URL for any other, as when `directory` is not set.
    pub fn forget_the_urls(&mut self, host: usize) {
        self.hosts[host].has_directory = false;
        self.start(&[host]);
    }
}
