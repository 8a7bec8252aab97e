//! What a roster's letters come to: the coin, or the names of those at fault.

use commonware_codec::Encode;
use commonware_cryptography::bls12381::dkg::feldman_desmedt::{
    self as dkg, Failure, FinalizeError, Logs,
};
use commonware_cryptography::bls12381::primitives::variant::MinSig;
use commonware_cryptography::ed25519;
use commonware_parallel::Sequential;
use commonware_utils::N3f1;
use rayon::prelude::*;

use crate::roster::{blame, weights};
use crate::{Closing, Error, FileProblem, Letter, LetterBody, Roster, letter};

impl Roster {
    /// Checks and reads everyone's letter for one step, given in the order of [`Self::cards`].
    pub fn open<M: LetterBody>(&self, letters: &[Option<Letter>]) -> Result<Vec<M>, Error> {
        let messages = self
            .identities
            .par_iter()
            .enumerate()
            .map(|(index, sender)| {
                letter::read(
                    self,
                    sender,
                    letters
                        .get(index)
                        .and_then(Option::as_ref)
                        .ok_or(FileProblem::Missing)?,
                )
            });
        blame(self.cards(), M::FILE, messages.collect::<Vec<_>>())
    }

    /// The coin's public polynomial. Anyone can compute it, with no secret.
    pub fn coin(&self, closings: &[Closing]) -> Result<Vec<u8>, Error> {
        let output = dkg::observe(&mut weights(), self.logs(closings), &Sequential)
            .map_err(|failure| self.culprits(&FinalizeError::Failure(failure)))?;
        Ok(output.public().encode().to_vec())
    }

    pub(crate) fn logs(&self, closings: &[Closing]) -> Logs<MinSig, ed25519::PublicKey, N3f1> {
        let mut logs = Logs::new(self.info.clone());
        for (dealer, Closing(log)) in self.identities.iter().zip(closings) {
            logs.record(dealer.clone(), log.clone());
        }
        logs
    }

    pub(crate) fn culprits(&self, error: &FinalizeError<ed25519::PublicKey>) -> Error {
        let guilty = |key: &ed25519::PublicKey| match error {
            FinalizeError::Failure(Failure::InsufficientLogs { faults, .. }) => {
                faults.get_value(key).is_some()
            }
            // The dealer's closing is for a different dealing than the one that it sent us.
            FinalizeError::Error(dkg::Error::InvalidPersistedDealing { dealer }) => {
                *dealer == format!("{key:?}")
            }
            _ => false,
        };
        let verdicts = self.identities.iter().map(|key| {
            if guilty(key) {
                Err(FileProblem::Wrong)
            } else {
                Ok(())
            }
        });
        blame(self.cards(), Closing::FILE, verdicts)
            .expect_err("with every letter at hand, only a dealer's fault can stop the last step")
    }
}
