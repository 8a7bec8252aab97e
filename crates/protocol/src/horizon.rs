//! How far the chain is known to have got, from sources other than the peers.
//!
//! Peers notice one old disk. But if a quorum is restored from backups of one moment, they all agree
//! with each other, and would sign second batches for epochs that are final. The key folder and the
//! anchor log are not restored with them, so a validator also holds its chain against those. If the key
//! folder was restored too, its [`Origin`] says so.

use std::sync::Arc;

use tidemark_types::{BatchHeader, Epoch, SignedHeader};

use crate::ledger::Ledger;

/// Whether the key folder is the one that the validator last wrote to. A copy may be a backup, which
/// has forgotten what the key has signed since. Or it may only have been moved, and lack nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Origin {
    /// It is the validator's own, or a copy that has caught up with the mesh or with the log.
    #[default]
    Own,
    /// It is a copy. Like a lost disk, it vouches neither for itself nor for a peer, so it starts only if
    /// a quorum of others does.
    Copy,
    /// It is a copy, but an anchor log that is none has shown where the chain ends. It counts as intact
    /// if it is that far. That is not written down yet, so after a restart it must hear the log again.
    Compared,
}

/// What a process knows of the chain's end, besides its own batches and its peers' word.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Horizon {
    /// Every epoch before this one has been final here, by the key folder.
    pub(crate) final_before: Epoch,
    /// The highest verified header that the anchor log has shown.
    pub(crate) anchored: Option<Arc<SignedHeader>>,
    /// Whether the log has shown a rival of one of our batches. No later batch of ours could ever be
    /// anchored, so only a rescue helps.
    pub(crate) has_rival: bool,
    /// Whether the last committee has shown that it went on after a rescue, in place of the handover to
    /// ours, and the log has not been heard since. Only the log can say which of us is right.
    /// It is also set while a log that one validator named tells of a rescue without proof.
    pub is_disputed: bool,
    /// Whether the process has just started, and is still giving the log time to answer.
    pub(crate) awaits_log: bool,
    /// The archive holds every batch from this epoch on, with its entries.
    pub(crate) whole_from: Epoch,
    pub(crate) origin: Origin,
}

impl Horizon {
    /// Whether a validator with this ledger may take part.
    ///
    /// A liar may anchor a batch that no honest validator holds as final yet, and they must then
    /// finish that epoch themselves. So the log may be one agreement ahead, and no more.
    pub(crate) fn admits(&self, ledger: &Ledger) -> bool {
        let is_in_reach = |it: &Arc<SignedHeader>| {
            it.header.epoch <= ledger.first_open() && !ledger.contradicts(&it.header)
        };
        !self.has_rival
            && !self.is_disputed
            && self.final_before <= ledger.next_epoch()
            && self.anchored.iter().all(is_in_reach)
    }

    /// Whether the key folder is a copy, and the log has not shown that this ledger is recent.
    pub(crate) fn doubts(&self, ledger: &Ledger) -> bool {
        match self.origin {
            Origin::Own => false,
            Origin::Copy => true,
            Origin::Compared => !self.admits(ledger),
        }
    }

    /// Takes a copy for the validator's own folder, once the log or a quorum has let it start, and it
    /// holds all that the log has shown.
    pub(crate) fn adopt_copy(&mut self, ledger: &Ledger, is_voting: bool) {
        let is_level = (self.anchored.iter()).all(|it| it.header.epoch < ledger.next_epoch());
        if (is_voting || self.origin == Origin::Compared) && is_level && self.admits(ledger) {
            self.origin = Origin::Own;
        }
    }

    /// Whether the anchor log holds another batch for this header's epoch.
    pub(crate) fn rules_out(&self, ours: &BatchHeader) -> bool {
        let mut anchored = self.anchored.iter().map(|it| &it.header);
        anchored.any(|it| it.epoch == ours.epoch && it != ours)
    }
}
