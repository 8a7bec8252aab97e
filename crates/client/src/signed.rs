//! Remembers what a client has signed, so that it never signs two hashes for one vote by accident.
//!
//! A submitter that sends two hashes for one project and epoch backs neither. That happens to an
//! honest one when two blocks fall in one epoch, or when it computes a snapshot again.

mod shared;

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use tidemark_types::files::make_durable;
use tidemark_types::{Claim, Epoch, Hash, ProjectId, Submission, SubmitterId};

use self::shared::{News, SharedClaims};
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
    #[error(
        "cannot record the vote ({0}), so another run could cancel it: make ~/.local/share/tidemark writable, or name a writable folder in XDG_DATA_HOME"
    )]
    Unrecorded(io::ErrorKind),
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
    /// The remembered votes for which a second hash has been allowed, here or by another process.
    contested: BTreeSet<(Epoch, SubmitterId, ProjectId)>,
    shared: Option<SharedClaims>,
}

impl Client {
    /// Has its [submitters](crate::Submitter) and [fleets](crate::Fleet) keep what they sign under `tidemark`
    /// in the user's data folder, so that they also hold to the hashes of that user's other and earlier processes.
    ///
    /// While that folder cannot be written, they refuse to sign a new hash.
    #[must_use]
    pub fn with_shared_record(self) -> Self {
        let data = dirs::data_local_dir().unwrap_or_default();
        let folder = data.join(format!("tidemark/signed/{}", self.genesis().hash()));
        self.signed.lock().shared = Some(SharedClaims::new(folder));
        self
    }

    /// Fails if [the shared record](Self::with_shared_record) of an epoch cannot be written.
    pub fn check_shared_record(&self, epoch: Epoch) -> Result<(), Error> {
        let Some(shared) = &self.signed.lock().shared else {
            return Ok(());
        };
        let outcome = shared.append(epoch, &[]);
        outcome.map_err(|why| Error::Unrecorded(shared.folder.clone(), why))
    }

    /// Makes what the shared record holds of an epoch outlast a power cut.
    pub fn sync_shared_record(&self, epoch: Epoch) -> Result<(), Error> {
        self.syncing([epoch])()
    }

    /// The same as a job for another thread. It takes no lock, which a `fork()` could find held.
    pub(crate) fn syncing<E: IntoIterator<Item = Epoch>>(
        &self,
        epochs: E,
    ) -> impl FnOnce() -> Result<(), Error> + use<E> {
        let shared = &self.signed.lock().shared;
        let file = |epoch| Some(shared.as_ref()?.file(epoch));
        let files = Vec::from_iter(epochs.into_iter().filter_map(file));
        move || Ok(files.iter().try_for_each(|it| make_durable(it))?)
    }

    /// Within this many epochs of the present, a vote may be waiting for its epoch, or may still be listed.
    fn near_epochs(&self) -> u32 {
        (self.genesis().limits().late_window).max(self.epochs_to_compute() + 1)
    }

    /// Records claims that are about to be signed, apart from those that may contradict an earlier one.
    pub(crate) fn record_all(&self, claims: &[Claim]) -> Vec<Result<Claim, SignError>> {
        let (now, near) = (self.current_epoch(), self.near_epochs());
        let (mut signed, mut verdicts) = (self.signed.lock(), Vec::new());
        for claims in claims.chunk_by(|a, b| a.epoch == b.epoch) {
            let failure = signed.share(claims, now, near).err();
            verdicts.extend(claims.iter().map(|claim| match &failure {
                Some(why) if !signed.has_voted(claim) => Err(SignError::Unrecorded(why.kind())),
                _ => signed.record(claim, now, near).and(Ok(*claim)),
            }));
        }
        verdicts
    }

    /// Whether validators should keep these from cancelling hashes that the record does not know of. That is so if
    /// each was signed here as the first for its vote.
    pub(crate) fn keeps_first(&self, submissions: &[Submission]) -> bool {
        let (now, near) = (self.current_epoch(), self.near_epochs());
        let mut signed = self.signed.lock();
        submissions.iter().all(|Submission { claim, .. }| {
            // An earlier run may have signed and saved it.
            if !signed.has_voted(claim) && claim.epoch >= now {
                _ = signed.learn(claim.epoch, now, near);
            }
            let vote = (claim.epoch, claim.submitter, claim.project);
            signed.hashes.get(&vote) == Some(&claim.hash) && !signed.contested.contains(&vote)
        })
    }

    /// Records claims that the caller allows to cancel earlier ones.
    pub(crate) fn record_second_hashes(&self, claims: &[Claim]) {
        if let Some(shared) = &self.signed.lock().shared {
            for claims in claims.chunk_by(|a, b| a.epoch == b.epoch) {
                _ = shared.announce_seconds(claims[0].epoch, claims);
            }
        }
        self.record_anyway(claims);
        let signed = &mut *self.signed.lock();
        let (hashes, contested) = (&signed.hashes, &mut signed.contested);
        let votes = claims.iter().map(|it| (it.epoch, it.submitter, it.project));
        contested.extend(votes.filter(|it| hashes.contains_key(it)));
        // Another process may have yet to send the first hash.
        let Some(shared) = &signed.shared else { return };
        let mut seconds = claims.to_vec();
        seconds.retain(|it| hashes.get(&(it.epoch, it.submitter, it.project)) != Some(&it.hash));
        for claims in seconds.chunk_by(|a, b| a.epoch == b.epoch) {
            _ = shared.append(claims[0].epoch, claims);
        }
    }

    /// Whether a second hash has by now been allowed for a claim's vote, perhaps by another process.
    pub(crate) fn is_contested(&self, claim: &Claim) -> bool {
        let (now, near) = (self.current_epoch(), self.near_epochs());
        let mut signed = self.signed.lock();
        _ = signed.learn(claim.epoch, now, near);
        (signed.contested).contains(&(claim.epoch, claim.submitter, claim.project))
    }

    /// Records claims that are signed whatever the objection. A first hash must still be remembered.
    pub(crate) fn record_anyway(&self, claims: &[Claim]) {
        let (now, near) = (self.current_epoch(), self.near_epochs());
        for (claim, verdict) in claims.iter().zip(self.record_all(claims)) {
            if let Err(SignError::Unrecorded(_)) = verdict {
                _ = self.signed.lock().record(claim, now, near);
            }
        }
    }
}

impl Signed {
    /// Adds the new ones among an epoch's claims to the shared record, and learns which hashes came first there.
    fn share(&mut self, claims: &[Claim], now: Epoch, near: u32) -> io::Result<()> {
        if self.shared.is_none() {
            return Ok(());
        }
        let mut new = claims.to_vec();
        new.retain(|it| !self.has_voted(it) && self.admit(it, now, near).is_ok());
        let Some(&Claim { epoch, .. }) = new.first() else {
            return Ok(());
        };
        // Reading first keeps each restart of a fleet from adding all of its votes again.
        self.learn(epoch, now, near)?;
        new.retain(|it| !self.has_voted(it));
        if let Some(shared) = self.shared.as_ref().filter(|_| !new.is_empty()) {
            shared.append(epoch, &new)?;
            self.learn(epoch, now, near)?;
        }
        Ok(())
    }

    fn learn(&mut self, epoch: Epoch, now: Epoch, near: u32) -> io::Result<()> {
        let news = self.shared.as_mut().map(|it| it.news(epoch, now));
        let News { claims, seconded } = news.transpose()?.unwrap_or_default();
        (self.contested).extend(seconded.into_iter().map(|it| (epoch, it.0, it.1)));
        for claim in claims {
            // Of two hashes for one vote, the first stays.
            if let Err(SignError::SecondHash { .. }) = self.record(&claim, now, near) {
                (self.contested).insert((epoch, claim.submitter, claim.project));
            }
        }
        Ok(())
    }

    /// Whether any hash is remembered for a claim's vote.
    fn has_voted(&self, claim: &Claim) -> bool {
        (self.hashes).contains_key(&(claim.epoch, claim.submitter, claim.project))
    }

    fn record(&mut self, claim: &Claim, now: Epoch, near: u32) -> Result<(), SignError> {
        self.admit(claim, now, near)?;
        self.hashes
            .insert((claim.epoch, claim.submitter, claim.project), claim.hash);
        Ok(())
    }

    /// Makes room for a claim, unless it may contradict an earlier one.
    fn admit(&mut self, claim: &Claim, now: Epoch, near: u32) -> Result<(), SignError> {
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
            && oldest.key().0.plus(near) < now
        {
            let (vote, _) = oldest.remove_entry();
            self.contested.remove(&vote);
            self.forgotten.insert(vote.0);
        }
        while self.forgotten.len() > REMEMBERED_CLAIMS
            && let Some(oldest) = self.forgotten.pop_first()
        {
            self.floor = self.floor.max(oldest.next());
        }
        if epoch < self.floor || self.forgotten.contains(&epoch) {
            return Err(SignError::Forgotten(epoch));
        }
        if self.is_full() && epoch > now.plus(near) {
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
