//! Whether an operator may sign a [rescue](Rescue). The command, the tests and the simulator all ask here.
//!
//! A signer first gives the anchor log every batch of which it has a copy. It never signs a rescue that
//! would replace one. Batches that it only knows of are given up on its operator's word, since the mesh
//! could otherwise never run again.

use tidemark_types::{Epoch, Genesis, PublicKey, Rescue};

/// By how many batches a running validator may trail the anchor log.
const USUAL_LAG: u32 = 2;

/// What a signer knows, once it has offered the anchor log all that it can.
#[derive(Clone, Copy, Debug)]
pub struct Rescuer {
    /// The validator's key.
    pub key: PublicKey,
    /// Whether it has its share of the coin with which the mesh would go on, or needs none.
    pub has_share: bool,
    /// The epoch after the last batch of which its data folder or its key folder has a copy.
    pub held_before: Epoch,
    /// Every epoch before this one has been final, by its key folder or by a server's proof.
    pub final_before: Epoch,
    /// How far the chain was final when it last took part, unless its key folder cannot tell.
    pub witnessed_before: Option<Epoch>,
    /// Its operator has agreed to give up batches from before this epoch.
    pub give_up_before: Epoch,
    /// Whether the log has had its roll call answered, and so takes batches.
    pub log_takes_batches: bool,
    /// Whether the log refused its next batch until later headers show that it is real.
    pub log_wants_headers: bool,
}

/// Why an operator may not sign.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RescueRefusal {
    /// Its key is in none of the committees that would go on.
    NoSeat,
    /// Its share is erased. A rescue cannot be taken back, and this one might never resume.
    NoShare,
    /// The log lacks final batches, and cannot take them yet. Copies may well be in reach.
    LogIsRecovering,
    /// Final batches would be replaced, and the operator has not given them up.
    NotGivenUp,
    /// The log waits for later headers, so a copy of the next batch has reached it.
    LogWantsHeaders,
    /// The signer has a copy of a batch that would be replaced.
    HoldsACopy,
}

impl Rescuer {
    /// The epoch after the last batch that the signer has, or knows of.
    pub fn known_before(&self) -> Epoch {
        self.final_before.max(self.held_before)
    }

    /// Decides whether it may sign this rescue, after which the log would have these eras.
    pub fn may_sign(&self, rescue: &Rescue, eras: &Genesis) -> Result<(), RescueRefusal> {
        let (first, known) = (rescue.first_epoch(), self.known_before());
        let oldest = eras.at(first).number();
        let mut at_work = eras.eras().iter().filter(|it| it.number() >= oldest);
        if !at_work.any(|it| it.membership.validator_with(&self.key).is_some()) {
            Err(RescueRefusal::NoSeat)
        } else if !self.has_share {
            Err(RescueRefusal::NoShare)
        } else if known <= first {
            Ok(())
        } else if !self.log_takes_batches {
            Err(RescueRefusal::LogIsRecovering)
        } else if known > self.give_up_before.max(self.held_before) {
            Err(RescueRefusal::NotGivenUp)
        } else if self.log_wants_headers {
            Err(RescueRefusal::LogWantsHeaders)
        } else if self.held_before > first {
            Err(RescueRefusal::HoldsACopy)
        } else {
            Ok(())
        }
    }

    /// What it says in [`Testimony::cannot_tell`](tidemark_types::Testimony::cannot_tell).
    pub fn cannot_tell(&self, rescue: &Rescue) -> bool {
        let first = rescue.first_epoch();
        let is_witness = (self.witnessed_before).is_some_and(|it| first <= it.plus(USUAL_LAG));
        !is_witness && self.give_up_before < first.max(Epoch(1))
    }
}
