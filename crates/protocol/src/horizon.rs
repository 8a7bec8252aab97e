//! How far the chain is known to have got, from sources other than the peers.
//!
//! Peers notice one old disk. But if a quorum is restored from backups of one moment, they all agree
//! with each other, and would sign second batches for epochs that are final. The key folder and the
//! anchor log are not restored with them, so a validator also holds its chain against those. If the key
//! folder was restored too, the shell has [marked](crate::Record::marks_of_forgetting) the disk as lost.

use std::sync::Arc;

use tidemark_types::{BatchHeader, Epoch, SignedHeader};

use crate::ledger::Ledger;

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
    /// Whether the key folder has no room for more batches. A signature on a batch says that its signer
    /// holds the one before, so the validator signs nothing.
    pub(crate) lacks_room: bool,
    /// Whether the process has just started, and is still giving the log time to answer.
    pub(crate) awaits_log: bool,
    /// The archive holds every batch from this epoch on, with its entries.
    pub(crate) whole_from: Epoch,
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
            && !self.lacks_room
            && self.final_before <= ledger.next_epoch()
            && self.anchored.iter().all(is_in_reach)
    }

    /// Whether the anchor log holds another batch for this header's epoch.
    pub(crate) fn rules_out(&self, ours: &BatchHeader) -> bool {
        let mut anchored = self.anchored.iter().map(|it| &it.header);
        anchored.any(|it| it.epoch == ours.epoch && it != ours)
    }
}
