//! Remembers what a client has signed, so that it never signs two hashes for one vote by accident.
//!
//! A submitter that sends two hashes for one project and epoch backs neither. That happens to an
//! honest one when two blocks fall in one epoch, or when it computes a snapshot again.

mod shared;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;

use tidemark_types::{Claim, Epoch, Hash, ProjectId, SubmitterId};

use self::shared::SharedClaims;
use crate::{Client, Error};

/// How many claims are remembered, in about 6 MB. Those near the present are kept even if there
/// are more, so a fleet's memory is bounded by what it signs in a few epochs.
const REMEMBERED_CLAIMS: usize = 1 << 16;

/// Why [`Submitter::sign`](crate::Submitter::sign) signed nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message is the documentation")]
pub enum SignError {
    #[error(
        "this submitter has already signed {signed} for project {project} in epoch {epoch}, and a second hash would cancel both: take each epoch from its block's time"
    )]
    SecondHash {
        project: ProjectId,
        epoch: Epoch,
        signed: Hash,
    },
    #[error("epoch {0} ended too long ago, and this client has forgotten what it signed for it")]
    Forgotten(Epoch),
    #[error("epoch {0} is far ahead of this machine's clock, and too much is signed already")]
    TooFarAhead(Epoch),
}

/// The first hash that was signed for each vote. A vote belongs to a submitter's number, as in a
/// batch, so a key and its replacement share it.
#[derive(Default)]
pub(crate) struct Signed {
    hashes: BTreeMap<(Epoch, SubmitterId, ProjectId), Hash>,
    /// The epochs of which a claim has been forgotten. Those between them are not refused, or a clock
    /// that was ahead for a moment would bar all the epochs that it had skipped.
    forgotten: BTreeSet<Epoch>,
    /// When there are too many of those, the oldest give way to this. Every epoch before it is refused.
    floor: Epoch,
    shared: Option<SharedClaims>,
}

impl Client {
    /// Has its [submitters](crate::Submitter) keep what they sign under `tidemark` in the user's data
    /// folder, so that they also hold to the hashes of that user's other and earlier processes.
    ///
    /// If that folder cannot be written, they sign all the same. So a caller that takes its epoch from
    /// the clock, which makes a second hash likely, must [check](Self::check_shared_record) first.
    #[must_use]
    pub fn with_shared_record(self) -> Self {
        let data = dirs::data_local_dir().unwrap_or_default();
        let folder = data.join(format!("tidemark/signed/{}", self.genesis().hash()));
        self.signed.lock().shared = Some(SharedClaims::new(folder));
        self
    }

    /// Fails if [the shared record](Self::with_shared_record) of an epoch cannot be written.
    pub fn check_shared_record(&self, epoch: Epoch) -> Result<(), Error> {
        self.with_shared_file(epoch, |_| Ok(()))
    }

    /// The same, and makes what it holds outlast a power cut.
    pub fn sync_shared_record(&self, epoch: Epoch) -> Result<(), Error> {
        self.with_shared_file(epoch, File::sync_all)
    }

    fn with_shared_file(
        &self,
        epoch: Epoch,
        then: fn(&File) -> io::Result<()>,
    ) -> Result<(), Error> {
        let Some(shared) = &self.signed.lock().shared else {
            return Ok(());
        };
        let outcome = shared.append(epoch, &[]).and_then(|it| then(&it));
        outcome.map_err(|why| Error::Unrecorded(shared.folder.clone(), why))
    }

    /// Learns what other processes have signed for an epoch.
    pub(crate) fn read_shared_record(&self, epoch: Epoch) {
        self.record_all(epoch, &[]);
    }

    /// [Records](Self::record) an epoch's claims, in the shared record too.
    pub(crate) fn record_all(
        &self,
        epoch: Epoch,
        claims: &[Claim],
    ) -> Vec<Result<Claim, SignError>> {
        let (now, late_window) = (self.current_epoch(), self.genesis().limits().late_window);
        let mut signed = self.signed.lock();
        let mut admitted = claims.to_vec();
        admitted.retain(|it| signed.admit(it, now, late_window).is_ok());
        if let Some(shared) = &mut signed.shared
            && let Ok(news) = shared.exchange(epoch, &admitted, now)
        {
            for claim in news {
                // Of two hashes for one vote, the first stays.
                _ = signed.record(&claim, now, late_window);
            }
        }
        let record = |it: &Claim| signed.record(it, now, late_window).and(Ok(*it));
        claims.iter().map(record).collect()
    }

    /// Records a claim that is about to be signed, unless it may contradict an earlier one.
    pub(crate) fn record(&self, claim: &Claim) -> Result<(), SignError> {
        let (now, late_window) = (self.current_epoch(), self.genesis().limits().late_window);
        self.signed.lock().record(claim, now, late_window)
    }

    /// What [`record`](Self::record) would say.
    pub(crate) fn may_sign(&self, claim: &Claim) -> Result<(), SignError> {
        let (now, late_window) = (self.current_epoch(), self.genesis().limits().late_window);
        self.signed.lock().admit(claim, now, late_window)
    }
}

impl Signed {
    fn record(&mut self, claim: &Claim, now: Epoch, late_window: u32) -> Result<(), SignError> {
        self.admit(claim, now, late_window)?;
        self.hashes
            .insert((claim.epoch, claim.submitter, claim.project), claim.hash);
        Ok(())
    }

    /// Makes room for a claim, unless it may contradict an earlier one.
    fn admit(&mut self, claim: &Claim, now: Epoch, late_window: u32) -> Result<(), SignError> {
        let (project, epoch) = (claim.project, claim.epoch);
        match self.hashes.get(&(epoch, claim.submitter, project)) {
            Some(&signed) if signed == claim.hash => return Ok(()),
            Some(&signed) => {
                return Err(SignError::SecondHash {
                    project,
                    epoch,
                    signed,
                });
            }
            None => {}
        }
        while self.is_full()
            && let Some(oldest) = self.hashes.first_entry()
            && oldest.key().0.plus(late_window) < now
        {
            self.forgotten.insert(oldest.remove_entry().0.0);
        }
        while self.forgotten.len() > REMEMBERED_CLAIMS
            && let Some(oldest) = self.forgotten.pop_first()
        {
            self.floor = self.floor.max(oldest.next());
        }
        if epoch < self.floor || self.forgotten.contains(&epoch) {
            return Err(SignError::Forgotten(epoch));
        }
        if self.is_full() && epoch > now.plus(late_window) {
            return Err(SignError::TooFarAhead(epoch));
        }
        Ok(())
    }

    fn is_full(&self) -> bool {
        self.hashes.len() >= REMEMBERED_CLAIMS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MANY: u64 = REMEMBERED_CLAIMS as u64;

    pub fn claim(epoch: u64, project: u32, hash: u8) -> Claim {
        Claim {
            project: ProjectId(project),
            epoch: Epoch(epoch),
            submitter: SubmitterId(0),
            hash: Hash([hash; 32]),
        }
    }

    #[test]
    fn old_claims_are_forgotten_and_their_epochs_are_then_refused() {
        let mut signed = Signed::default();
        for epoch in 0..2 * MANY {
            signed.record(&claim(epoch, 0, 1), Epoch(epoch), 4).unwrap();
        }
        assert_eq!(signed.hashes.len(), REMEMBERED_CLAIMS);
        // Even if the clock is set back.
        let again = signed.record(&claim(7, 0, 2), Epoch(7), 4);
        assert_eq!(again, Err(SignError::Forgotten(Epoch(7))));
    }

    #[test]
    fn a_clock_that_was_ahead_bars_only_the_epochs_whose_claims_are_forgotten() {
        let mut signed = Signed::default();
        for epoch in [10].into_iter().chain(1000..1010 + MANY) {
            signed.record(&claim(epoch, 0, 1), Epoch(epoch), 4).unwrap();
        }
        signed.record(&claim(12, 0, 1), Epoch(12), 4).unwrap();
        for epoch in [10, 1000] {
            let again = signed.record(&claim(epoch, 0, 2), Epoch(epoch), 4);
            assert_eq!(again, Err(SignError::Forgotten(Epoch(epoch))));
        }
    }

    #[test]
    fn claims_for_the_far_future_neither_grow_without_bound_nor_displace_the_present() {
        let (mut signed, now) = (Signed::default(), Epoch(10));
        signed.record(&claim(6, 0, 1), now, 4).unwrap();
        let taken = (100..2 * MANY).filter(|&it| signed.record(&claim(it, 0, 1), now, 4).is_ok());
        assert_eq!(taken.count(), REMEMBERED_CLAIMS - 1);
        signed.record(&claim(10, 1, 1), now, 4).unwrap();
        let second = signed.record(&claim(6, 0, 2), now, 4);
        assert!(matches!(second, Err(SignError::SecondHash { .. })));
    }
}
