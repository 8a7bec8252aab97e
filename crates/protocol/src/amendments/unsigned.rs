//! Looks for signed copies of the registry's amendments that are held without their signatures.
//!
//! A process that can get no other copy takes an unsigned one, since it cannot vote without the
//! contents, and a final header proves those. But an emptied anchor log takes only signed copies. If
//! the process then stopped looking, each disk that was replaced at a bad moment would leave one fewer
//! of those. So it goes on asking its sources in turn, for as long as it runs.

use std::collections::VecDeque;
use std::sync::Arc;

use tidemark_types::{
    AmendmentKind, AmendmentLog, Genesis, Hash, MissingAmendments, SignedAmendment,
};

use crate::timers::{SIGNED_COPY_REST_MS, SIGNED_COPY_TURN_MS};

#[derive(Default)]
pub(crate) struct SignatureSearch {
    /// The held amendments whose signatures have not been checked.
    unchecked: VecDeque<Arc<SignedAmendment>>,
    /// Those that were found unsigned. We are asking for the first.
    unsigned: VecDeque<MissingAmendments>,
    /// How many sources have been asked for it.
    turns: usize,
    due_at: u64,
}

impl SignatureSearch {
    /// Has these held amendments checked, one in each step, since a disk may hold thousands.
    pub fn check<'a>(&mut self, held: impl IntoIterator<Item = &'a Arc<SignedAmendment>>) {
        let is_registrys =
            |it: &&Arc<SignedAmendment>| it.amendment.kind() == AmendmentKind::Registry;
        self.unchecked
            .extend(held.into_iter().filter(is_registrys).cloned());
    }

    /// The request to make now, if any, and which of the `sources` to send it to.
    pub fn step<S>(
        &mut self,
        now_ms: u64,
        (genesis, log): (&Genesis, &AmendmentLog),
        sources: impl FnOnce() -> Vec<S>,
    ) -> Option<(S, MissingAmendments)> {
        let next = self.unchecked.pop_front();
        if let Some(held) = next.filter(|it| !genesis.has_authorized(it)) {
            self.unsigned.push_back(MissingAmendments {
                last: held.amendment.hash(),
                after: held.amendment.follows().number,
            });
        }
        let wanted = *self.unsigned.front().filter(|_| now_ms >= self.due_at)?;
        // The signed copy may have come by another way.
        if (log.get(&wanted.last)).is_some_and(|it| genesis.has_authorized(it)) {
            self.finish();
            return None;
        }
        let source = sources().into_iter().nth(self.turns);
        if source.is_some() {
            (self.turns, self.due_at) = (self.turns + 1, now_ms + SIGNED_COPY_TURN_MS);
        } else {
            (self.turns, self.due_at) = (0, now_ms + SIGNED_COPY_REST_MS);
            self.unsigned.rotate_left(1);
        }
        Some((source?, wanted))
    }

    /// The hash of the amendment that we are asking for.
    pub fn wanted(&self) -> Option<Hash> {
        self.unsigned.front().map(|it| it.last)
    }

    /// The copy to store in place of ours, if this answer has it.
    pub fn take(
        &mut self,
        genesis: &Genesis,
        answer: &[Arc<SignedAmendment>],
    ) -> Option<Arc<SignedAmendment>> {
        let (wanted, copy) = (self.unsigned.front()?, answer.get(..1)?);
        (wanted.are_met_by(copy) && genesis.has_authorized(&copy[0])).then(|| {
            self.finish();
            copy[0].clone()
        })
    }

    fn finish(&mut self) {
        self.unsigned.pop_front();
        (self.turns, self.due_at) = (0, 0);
    }
}

#[cfg(test)]
mod tests {
    use tidemark_types::{
        BatchHeader, Change, Commitment, Entry, Epoch, Quorum, Schedule, SignedHeader, ValidatorSet,
    };

    use super::*;
    use crate::fixtures::Network;

    #[test]
    fn only_the_registrar_that_was_in_office_can_sign_a_copy() {
        let network = Network::new();
        let [old, new] = [0, 1].map(|it| &network.validators[it]);
        let mut charter = network.genesis.charter().clone();
        charter.registrar = Some(old.public().into());
        let mut eras = Genesis::new(charter).unwrap();
        let mut council = eras.council().clone();
        council.registrar = Some(new.public().into());

        let mut membership = eras.newest().membership.clone();
        let empty = || Change::Registry(Default::default());
        let [first, _, second] = [empty(), Change::Committee(council.clone()), empty()].map(|it| {
            let amendment = membership.draft(it, Epoch(9));
            membership = membership.apply(&amendment).unwrap();
            (amendment, membership.editions())
        });
        let mut schedule = Schedule::at_genesis(&eras);
        let editions = second.1.with(AmendmentKind::Registry, first.1.registry);
        schedule.open.last_mut().unwrap().editions = editions;
        let header = BatchHeader {
            epoch: Epoch(0),
            previous: eras.hash(),
            results: Commitment::of::<Entry>(&[]),
            entries: Commitment::of::<Entry>(&[]),
            totals: Default::default(),
            digests: ValidatorSet::EMPTY,
            schedule,
            handover: Some(council.into()),
        };
        let signatures = Quorum {
            signers: ValidatorSet::EMPTY,
            signatures: Vec::new(),
        };
        let handover = SignedHeader { header, signatures };
        assert_eq!(eras.follow_trusted(&handover), Ok(true));

        for (amendment, expected) in [(first.0, [true, false]), (second.0, [false, true])] {
            let will_do = |key| eras.has_authorized(&amendment.clone().sign(&eras, [key]));
            assert_eq!([old, new].map(will_do), expected);
        }
    }
}
