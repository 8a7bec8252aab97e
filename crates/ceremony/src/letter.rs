//! The files that operators send to each other in the ceremony's steps, called *letters*. Every
//! letter is public and signed, and names the roster that it was made for.

use std::num::NonZeroU32;

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_codec::{Copying, Decode, DecodeExt};
use commonware_cryptography::bls12381::dkg::feldman_desmedt::{
    DealerLog, DealerLogSummary, DealerPubMsg, PlayerAck, SignedDealerLog,
};
use commonware_cryptography::bls12381::primitives::variant::MinSig;
use commonware_cryptography::ed25519;
use tidemark_types::{Hash, Signature, decode, encode};

use crate::secrets::{self, Secrets};
use crate::{FileProblem, Roster};

const TAG: &str = "tidemark/v1/ceremony";

/// The bytes of one operator's file for one step.
pub type Letter = Vec<u8>;

#[derive(BorshSerialize, BorshDeserialize)]
struct SignedLetter {
    roster: Hash,
    parts: Vec<Vec<u8>>,
    signature: Signature,
}

pub(crate) fn write<M: LetterBody>(
    secrets: &Secrets,
    roster: &Roster,
    parts: Vec<Vec<u8>>,
) -> Letter {
    let signature = secrets.sign(TAG, &(M::FILE, roster.hash(), &parts));
    encode(&SignedLetter {
        roster: roster.hash(),
        parts,
        signature,
    })
}

pub(crate) fn read<M: LetterBody>(
    roster: &Roster,
    sender: &ed25519::PublicKey,
    letter: &[u8],
) -> Result<M, FileProblem> {
    let envelope: SignedLetter = decode(letter).map_err(|_| FileProblem::Unsigned)?;
    if !secrets::verify(
        sender,
        TAG,
        &(M::FILE, envelope.roster, &envelope.parts),
        &envelope.signature,
    ) {
        return Err(FileProblem::Unsigned);
    }
    if envelope.roster != roster.hash() {
        return Err(FileProblem::OtherRoster);
    }
    M::parse(roster, sender, &envelope.parts).ok_or(FileProblem::Wrong)
}

/// The contents of the letter for one step.
pub trait LetterBody: Sized + Send {
    /// The name of this kind of letter, used in errors and as its file's extension.
    const FILE: &'static str;

    /// Reads the parts of a letter whose signature has been checked.
    fn parse(roster: &Roster, sender: &ed25519::PublicKey, parts: &[Vec<u8>]) -> Option<Self>;
}

/// The first step's letter: the dealer's commitment to its secret polynomial, and each operator's
/// share of it, encrypted for that operator.
pub struct Dealing {
    pub(crate) commitment: DealerPubMsg<MinSig>,
    pub(crate) commitment_hash: Hash,
    pub(crate) sealed: Vec<Vec<u8>>,
}

impl LetterBody for Dealing {
    const FILE: &'static str = "dealing";

    fn parse(roster: &Roster, _: &ed25519::PublicKey, parts: &[Vec<u8>]) -> Option<Self> {
        let (commitment, sealed) = parts
            .split_first()
            .filter(|(_, sealed)| sealed.len() == roster.cards().len())?;
        Some(Self {
            commitment: Decode::decode_cfg(Copying(commitment), &size(roster)).ok()?,
            commitment_hash: Hash::of(commitment),
            sealed: sealed.to_vec(),
        })
    }
}

/// The second step's letter: an operator's signed acknowledgement, for each dealer, that its share
/// matches that dealer's commitment.
pub struct Acceptance(pub(crate) Vec<PlayerAck<ed25519::PublicKey>>);

impl LetterBody for Acceptance {
    const FILE: &'static str = "acceptance";

    fn parse(roster: &Roster, _: &ed25519::PublicKey, parts: &[Vec<u8>]) -> Option<Self> {
        let acks: Option<Vec<_>> = parts
            .iter()
            .map(|ack| DecodeExt::decode(Copying(ack)).ok())
            .collect();
        acks.filter(|acks| acks.len() == roster.cards().len())
            .map(Self)
    }
}

/// The third step's letter: a dealer's commitment with every operator's acknowledgement of it,
/// which shows that they all saw the same commitment.
pub struct Closing(pub(crate) DealerLog<MinSig, ed25519::PublicKey>);

impl LetterBody for Closing {
    const FILE: &'static str = "closing";

    fn parse(roster: &Roster, sender: &ed25519::PublicKey, parts: &[Vec<u8>]) -> Option<Self> {
        let [log] = parts else { return None };
        let signed = SignedDealerLog::decode_cfg(Copying(log), &size(roster)).ok()?;
        let (dealer, log) = signed.check(&roster.info)?;
        let unanimous =
            matches!(log.summary(), DealerLogSummary::Ok { reveals, .. } if reveals.is_empty());
        (dealer == *sender && unanimous).then_some(Self(log))
    }
}

fn size(roster: &Roster) -> NonZeroU32 {
    NonZeroU32::new(roster.cards().len() as u32).expect("a roster has at least four cards")
}
