//! Finds the header that is to be attested for an epoch, and the keys that attest it.

use tidemark_types::attestation::Attesters;
use tidemark_types::{Epoch, Genesis, Handover, SignedHeader};

use crate::history::History;

/// The public keys of an epoch's committee.
pub fn attesters(eras: &Genesis, epoch: Epoch) -> Option<Attesters> {
    Attesters::of(&eras.at(epoch).membership).ok()
}

/// An epoch's header. A handover's is here even if its batch is not kept. It blocks.
pub fn header(history: &History, epoch: Epoch) -> Option<SignedHeader> {
    let known = handover(&history.genesis(), epoch).cloned();
    known.or_else(|| Some(history.outline(epoch)?.batch))
}

/// Whether that header is here. It reads nothing.
pub fn has_header(history: &History, epoch: Epoch) -> bool {
    history.has_outline(epoch) || handover(&history.genesis(), epoch).is_some()
}

/// An epoch's header, unless a rescue among these eras has replaced it. The archive keeps a replaced batch
/// until the process has started afresh.
pub fn standing_header(history: &History, eras: &Genesis, epoch: Epoch) -> Option<SignedHeader> {
    header(history, epoch).filter(|signed| signed.verify(eras).is_ok())
}

pub fn handover(eras: &Genesis, epoch: Epoch) -> Option<&SignedHeader> {
    eras.handovers_after(0).find_map(|handover| match handover {
        Handover::Batch(signed) if signed.header.epoch == epoch => Some(&**signed),
        _ => None,
    })
}
