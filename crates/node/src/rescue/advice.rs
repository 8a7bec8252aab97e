//! What an operator is told when `rescue sign` refuses.

use std::ops::Range;

use tidemark_protocol::RescueRefusal;
use tidemark_types::Epoch;

pub(super) const NO_LOG: &str = "cannot use the anchor log";
pub(super) const NO_QUORUM_YET: &str = "the anchor log lacks final batches, and takes none until a quorum has \
                             answered its roll call: sign again once the other operators have tried, \
                             or run `tidemark vouch` beside the log if it has merely restarted";

/// What the words depend on, besides the refusal.
pub(super) struct Advice {
    /// The final batches that the anchor log lacks.
    pub epochs: Range<Epoch>,
    /// How far the chain was final, by the key folder alone.
    pub once_final: Epoch,
    /// The era in which the log ends.
    pub era: u64,
    pub may_have_lost_handover: bool,
    /// Whether those batches put another committee in office.
    pub has_successors: bool,
    pub how_to_give_up_copies: String,
}

impl Advice {
    pub fn after(&self, refusal: RescueRefusal) -> String {
        let (first, end) = (self.epochs.start, self.epochs.end);
        match refusal {
            RescueRefusal::NoSeat => format!(
                "this validator is not in the present committee, so it has nothing to sign. If it has \
                 joined lately, sign again after the operators with good disks have. Only if no copy of \
                 the batches up to that change is left anywhere, let the earlier committee sign: repeat \
                 this with --give-up-before {}",
                self.once_final
            ),
            RescueRefusal::NoShare => format!(
                "this validator has no share of the coin of era {}, where the anchor log ends: restore \
                 the share, or refill the log if it has lost later batches",
                self.era
            ),
            RescueRefusal::LogIsRecovering if self.may_have_lost_handover => format!(
                "{NO_QUORUM_YET}. If that never helps, it is because the log missed a change of \
                 committee that no signer can show it. Only if no copy is left anywhere, stop the new \
                 committee, and have all repeat this with --give-up-before {end}"
            ),
            RescueRefusal::LogIsRecovering => NO_QUORUM_YET.into(),
            RescueRefusal::NotGivenUp => format!(
                "the batches of epochs {first} to {} were final, but the anchor log lacks them, and no \
                 server in reach gave them. This rescue would replace them, and break their receipts.{} \
                 Let operators with good disks sign first, again if they were refused. Start a validator \
                 that still holds them, or name such an observer with --from. Only if no copy is left \
                 anywhere, repeat this with --give-up-before {end}",
                end.minus(1),
                match self.has_successors {
                    true => SUCCESSORS,
                    false => "",
                },
            ),
            RescueRefusal::LogWantsHeaders => format!(
                "the anchor log takes the batch of epoch {first} only once the newest committee has \
                 shown it a later header, or has given up its own batches: sign again once its \
                 operators have tried"
            ),
            RescueRefusal::HoldsACopy => format!(
                "this validator has a copy of the batch of epoch {first} or a later one, which the anchor \
                 log has not taken: sign again once the other operators have tried. {}",
                self.how_to_give_up_copies
            ),
        }
    }
}

const SUCCESSORS: &str = " Among them is a change of committee, and the new committee may still be \
                          running: it would go on giving receipts, all void, until it hears the log.";
