//! The common coin: a random bit that is the same for all validators, and that nobody can predict.
//!
//! No deterministic protocol can be sure to reach agreement if an attacker controls the network's
//! delays (Fischer, Lynch and Paterson), so binary agreement needs randomness. We get it from a
//! threshold BLS signature. Each validator holds a share of one secret key, and uses it to sign the
//! coin's *name*. Any quorum of these partial signatures combine to the same full signature, and
//! fewer reveal nothing about it. The coin is one bit of that signature's hash, so it stays unknown
//! until at least f + 1 honest validators have sent their shares.
//!
//! The name consists of the era, the epoch, the agreement and the round, so no coin is used twice,
//! even if a rescue reopens an epoch and keeps the key.

use std::collections::BTreeMap;
use std::mem;
use std::num::NonZeroU32;
use std::sync::Arc;

use commonware_codec::{Copying, Decode, DecodeExt, Encode};
use commonware_cryptography::bls12381::primitives::group::{G1, Share};
use commonware_cryptography::bls12381::primitives::ops::{self, threshold};
use commonware_cryptography::bls12381::primitives::sharing::{ModeVersion, Sharing};
use commonware_cryptography::bls12381::primitives::variant::{MinSig, PartialSignature};
use commonware_parallel::Sequential;
use commonware_utils::Participant;
use tidemark_types::attestation::Attester;
use tidemark_types::meter::{self, Operation};
use tidemark_types::{Epoch, Hash, Membership, ValidatorId, ValidatorSet, encode};

use super::ballot::{CoinShare, Round};
use super::ballot_writer::BallotWriter;
use crate::Mark;

const DOMAIN: &[u8] = b"tidemark/v1/coin";

/// This validator's share of the coin's secret, with the public key of every share.
#[derive(Clone)]
pub struct CoinKey {
    /// The hash that names the era.
    era: Hash,
    holder: ValidatorId,
    sharing: Sharing<MinSig>,
    share: Share,
}

/// Why a coin share can't be used.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CoinKeyError {
    /// The genesis is at fault.
    #[error("the genesis has no coin key that is shared among its validators, with n-f needed")]
    BadSharing,
    /// The share does not parse.
    #[error("the coin share is malformed")]
    Malformed,
    /// The share is another validator's, or another network's.
    #[error("the coin share is not the one that the genesis lists for this validator")]
    NotMine,
}

impl CoinKey {
    /// Checks that `share` is the secret share that the membership's public coin key lists for
    /// `me`.
    pub fn new(
        membership: &Membership,
        me: ValidatorId,
        share: &[u8],
    ) -> Result<Self, CoinKeyError> {
        let input = (
            &membership.council().coin,
            membership.committee().size() as u64,
            me,
            share,
        );
        let key = meter::once(&input, || Self::check(membership, me, share))?;
        let era = membership.editions().committee.hash;
        Ok(Self { era, ..key })
    }

    fn check(membership: &Membership, me: ValidatorId, share: &[u8]) -> Result<Self, CoinKeyError> {
        let committee = membership.committee();
        let size = NonZeroU32::new(committee.size() as u32).expect("a committee has members");
        let sharing = Sharing::decode_cfg(
            Copying(&membership.council().coin),
            &(size, ModeVersion::v0()),
        )
        .ok()
        .filter(|sharing: &Sharing<MinSig>| sharing.total() == size)
        .filter(|sharing| sharing.required() as usize == committee.quorum())
        .ok_or(CoinKeyError::BadSharing)?;
        let share = Share::decode(Copying(share)).map_err(|_| CoinKeyError::Malformed)?;
        let listed = sharing.partial_public(participant(me)).ok();
        if share.index != participant(me) || listed != Some(share.public::<MinSig>()) {
            return Err(CoinKeyError::NotMine);
        }
        Ok(Self {
            era: membership.editions().committee.hash,
            holder: me,
            sharing,
            share,
        })
    }

    /// This validator's share of the coin of one round of the agreement about `subject`.
    pub fn share(&self, epoch: Epoch, subject: ValidatorId, round: Round) -> CoinShare {
        Operation::CoinShare.count(1);
        let name = self.name(epoch, subject, round);
        let signed = threshold::sign_message::<MinSig>(&self.share, DOMAIN, &name);
        signed.value.encode()[..]
            .try_into()
            .expect("a compressed point has 48 bytes")
    }

    /// The signer of other things than coins with this share. `membership` is the one that it was made for.
    pub fn attester(&self, membership: &Membership) -> Attester {
        Attester::new(membership, self.holder, self.share.clone())
    }

    fn name(&self, epoch: Epoch, subject: ValidatorId, round: Round) -> Vec<u8> {
        encode(&(self.era, epoch, subject, round))
    }

    pub(super) fn holder(&self) -> ValidatorId {
        self.holder
    }
}

/// The coins of one binary agreement, one for each round. `subject` owns the pick being voted on.
pub(super) struct Coin {
    pub key: Arc<CoinKey>,
    pub epoch: Epoch,
    pub subject: ValidatorId,
}

impl Coin {
    /// Our share of the coin of `round`.
    pub fn share(&self, round: Round) -> CoinShare {
        self.key.share(self.epoch, self.subject, round)
    }

    /// The coin of `round`, if `toss` has enough good shares.
    ///
    /// Checking one share costs as much as checking the combined signature. So we combine first,
    /// and check shares one by one only if that fails, and then each only once. The sender of a bad
    /// share is added to `writer.forgers`, and its shares are left out from then on.
    pub fn reveal(
        &self,
        round: Round,
        toss: &mut CoinShares,
        writer: &mut BallotWriter,
    ) -> Option<bool> {
        let (sharing, name) = (
            &self.key.sharing,
            self.key.name(self.epoch, self.subject, round),
        );
        toss.unchecked
            .retain(|from, _| !writer.forgers.contains(*from));
        while toss.good.len() + toss.unchecked.len() >= sharing.required() as usize {
            let unchecked = mem::take(&mut toss.unchecked);
            let parsed = unchecked
                .iter()
                .map(|(from, share)| (*from, parse(*from, share)));
            let parsed: Vec<_> = parsed.collect();
            let fresh = parsed.iter().filter_map(|(_, share)| share.as_ref());
            Operation::CoinShare.count(sharing.required() as usize);
            Operation::CoinCheck.count(1);
            if let Ok(signature) =
                threshold::recover(sharing, toss.good.iter().chain(fresh), &Sequential)
                && ops::verify_message::<MinSig>(sharing.public(), DOMAIN, &name, &signature)
                    .is_ok()
            {
                writer.marks.push(Mark::RealCoin);
                let garbled = parsed.iter().filter(|(_, share)| share.is_none());
                writer.forgers = writer.forgers | garbled.map(|(from, _)| *from).collect();
                return Some(Hash::of(&signature.encode()).0[0] & 1 == 1);
            }
            assert!(
                !parsed.is_empty(),
                "good shares combine to a good signature"
            );
            writer.marks.push(Mark::BadCoinShare);
            Operation::CoinCheck.count(parsed.len());
            let is_good =
                |share: &_| threshold::verify_message(sharing, DOMAIN, &name, share).is_ok();
            for (from, share) in parsed {
                match share.filter(is_good) {
                    Some(share) => toss.good.push(share),
                    None => _ = writer.forgers.insert(from),
                }
            }
        }
        None
    }
}

/// The shares of one coin that have arrived. Only the first from each sender is kept.
#[derive(Default)]
pub(super) struct CoinShares {
    senders: ValidatorSet,
    unchecked: BTreeMap<ValidatorId, CoinShare>,
    good: Vec<PartialSignature<MinSig>>,
}

impl CoinShares {
    pub fn add(&mut self, from: ValidatorId, share: CoinShare) {
        if self.senders.insert(from) {
            self.unchecked.insert(from, share);
        }
    }
}

fn participant(validator: ValidatorId) -> Participant {
    Participant::new(validator.0.into())
}

fn parse(from: ValidatorId, share: &CoinShare) -> Option<PartialSignature<MinSig>> {
    Some(PartialSignature {
        index: participant(from),
        value: G1::decode(Copying(share)).ok()?,
    })
}
