//! The four steps that each operator takes after publishing its card: deal, accept, close and
//! finish.

use chacha20poly1305::{Nonce, aead::Aead};
use commonware_codec::{Copying, DecodeExt, Encode};
use commonware_cryptography::bls12381::dkg::feldman_desmedt::{
    Dealer, DealerPrivMsg, DealerPubMsg, Player,
};
use commonware_cryptography::bls12381::primitives::variant::MinSig;
use commonware_cryptography::ed25519;
use commonware_parallel::Sequential;
use commonware_utils::N3f1;
use tidemark_types::{Hash, SecretKey};

use crate::roster::{blame, weights};
use crate::secrets::Secrets;
use crate::{
    Acceptance, CeremonySecret, Closing, Dealing, Error, FileProblem, Letter, LetterBody, Roster,
    letter,
};

/// One member of a roster, with its secrets.
pub struct Operator<'a> {
    roster: &'a Roster,
    index: usize,
    secrets: Secrets,
}

type Shares = Vec<(ed25519::PublicKey, DealerPrivMsg)>;

impl<'a> Operator<'a> {
    /// The member of the roster whose card was made with this key and this secret.
    pub fn new(
        roster: &'a Roster,
        key: &SecretKey,
        secret: &CeremonySecret,
    ) -> Result<Self, Error> {
        let (index, card) = roster.card_of(&key.public())?;
        let secrets = Secrets::of(key, secret);
        if secrets.sealing_key() != card.sealing_key {
            return Err(Error::OtherSecret);
        }
        Ok(Self {
            roster,
            index,
            secrets,
        })
    }

    /// The name on its card.
    pub fn name(&self) -> &str {
        &self.roster.cards()[self.index].name
    }

    /// Step 1: commits to a random polynomial, and encrypts each operator's share of it.
    pub fn deal(&self) -> Letter {
        let (_, commitment, shares) = self.dealer();
        self.seal(&commitment, &shares)
    }

    /// Step 2: checks this operator's share of every dealing, and acknowledges each.
    pub fn accept(&self, dealings: &[Dealing]) -> Result<Letter, Error> {
        let acks = self.receive(&mut self.player(), dealings)?;
        Ok(letter::write::<Acceptance>(
            &self.secrets,
            self.roster,
            acks,
        ))
    }

    /// Step 3: collects every operator's acknowledgement of this operator's dealing.
    pub fn close(&self, acceptances: &[Acceptance]) -> Result<Letter, Error> {
        let (mut dealer, ..) = self.dealer();
        let acks =
            self.roster
                .identities
                .iter()
                .zip(acceptances)
                .map(|(player, Acceptance(acks))| {
                    dealer
                        .receive_player_ack(player.clone(), acks[self.index].clone())
                        .map_err(|_| FileProblem::Wrong)
                });
        blame(self.roster.cards(), Acceptance::FILE, acks)?;
        let log = dealer.finalize::<N3f1>().encode().to_vec();
        Ok(letter::write::<Closing>(
            &self.secrets,
            self.roster,
            vec![log],
        ))
    }

    /// Step 4: adds up the dealings, to get this operator's share of [the coin](Roster::coin).
    pub fn finish(&self, dealings: &[Dealing], closings: &[Closing]) -> Result<Vec<u8>, Error> {
        let mut player = self.player();
        self.receive(&mut player, dealings)?;
        let (_, share) = player
            .finalize(&mut weights(), self.roster.logs(closings), &Sequential)
            .map_err(|error| self.roster.culprits(&error))?;
        Ok(share.encode().to_vec())
    }

    pub(crate) fn dealer(
        &self,
    ) -> (
        Dealer<MinSig, ed25519::PrivateKey>,
        DealerPubMsg<MinSig>,
        Shares,
    ) {
        let randomness = self.secrets.randomness(self.roster.hash());
        Dealer::start::<N3f1>(
            randomness,
            self.roster.info.clone(),
            self.secrets.signer.clone(),
            None,
        )
        .expect("everyone on the roster deals")
    }

    fn player(&self) -> Player<MinSig, ed25519::PrivateKey> {
        Player::new(self.roster.info.clone(), self.secrets.signer.clone())
            .expect("everyone on the roster plays")
    }

    fn seal(&self, commitment: &DealerPubMsg<MinSig>, shares: &Shares) -> Letter {
        let mut parts = vec![commitment.encode().to_vec()];
        let commitment = Hash::of(&parts[0]);
        parts.extend(
            self.roster
                .cards()
                .iter()
                .zip(shares)
                .map(|(player, (_, share))| {
                    let cipher = self
                        .secrets
                        .cipher(&player.sealing_key, commitment, &player.key);
                    cipher
                        .encrypt(&Nonce::default(), &*share.encode())
                        .expect("a share is short")
                }),
        );
        letter::write::<Dealing>(&self.secrets, self.roster, parts)
    }

    /// Decrypts and checks this operator's share of each dealing, and returns its acknowledgements.
    fn receive(
        &self,
        player: &mut Player<MinSig, ed25519::PrivateKey>,
        dealings: &[Dealing],
    ) -> Result<Vec<Vec<u8>>, Error> {
        let cards = self.roster.cards();
        let mut ack = |dealer: usize, dealing: &Dealing| {
            let cipher = self.secrets.cipher(
                &cards[dealer].sealing_key,
                dealing.commitment_hash,
                &cards[self.index].key,
            );
            let share = cipher
                .decrypt(&Nonce::default(), &*dealing.sealed[self.index])
                .ok()?;
            let share = DealerPrivMsg::decode(Copying(&share)).ok()?;
            let dealer = self.roster.identities[dealer].clone();
            let ack = player
                .dealer_message::<N3f1>(dealer, dealing.commitment.clone(), share)
                .ok()??;
            Some(ack.encode().to_vec())
        };
        let acks = dealings
            .iter()
            .enumerate()
            .map(|(dealer, dealing)| ack(dealer, dealing).ok_or(FileProblem::Wrong));
        blame(cards, Dealing::FILE, acks)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Card;

    #[test]
    fn a_dealer_whose_share_is_off_its_polynomial_is_named_by_whoever_got_it() {
        let mut keys: Vec<_> = (0..4)
            .map(|seed| SecretKey::from_seed([seed; 32]))
            .collect();
        keys.sort_by_key(SecretKey::public);
        let cards = ["ash", "birch", "cedar", "elm"]
            .iter()
            .zip(&keys)
            .map(|(name, key)| Card::new(name, key, &CeremonySecret(key.seed())).unwrap());
        let roster = Roster::new(cards.collect()).unwrap();
        let operators: Vec<_> = keys
            .iter()
            .map(|key| Operator::new(&roster, key, &CeremonySecret(key.seed())).unwrap())
            .collect();

        let mut letters: Vec<_> = operators
            .iter()
            .map(|operator| Some(operator.deal()))
            .collect();
        let (_, commitment, mut shares) = operators[1].dealer();
        shares[3] = shares[2].clone();
        letters[1] = Some(operators[1].seal(&commitment, &shares));

        let dealings = roster.open(&letters).unwrap();
        assert!(operators[2].accept(&dealings).is_ok());
        assert_eq!(
            operators[3].accept(&dealings).unwrap_err().to_string(),
            "birch's dealing is signed by them, but what it holds is wrong"
        );
    }
}
