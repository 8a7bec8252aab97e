//! *Attestations*: proofs of a batch that a contract can afford to check.
//!
//! Ethereum cannot cheaply verify a quorum of Ed25519 signatures, but it can verify one BLS12-381
//! signature. The coin's key is already shared so that it takes a quorum to sign. So each validator
//! signs a [`Statement`] about a batch with its share of that key, and anyone can combine a quorum
//! of those signatures into one. `docs/contract.md` says what the contract does with it.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU32;
use std::sync::{Arc, LazyLock};

use blst::min_sig;
use commonware_codec::{Copying, Decode, DecodeExt, Encode, EncodeFixed};
use commonware_cryptography::bls12381::primitives::group::{G1, Share};
use commonware_cryptography::bls12381::primitives::ops::{self, threshold};
use commonware_cryptography::bls12381::primitives::sharing::{ModeVersion, Sharing};
use commonware_cryptography::bls12381::primitives::variant::{MinSig, PartialSignature};
use commonware_parallel::Sequential;
use commonware_utils::Participant;
use quick_cache::sync::Cache;

use crate::hex::hex_bytes;
use crate::meter::Operation;
use crate::{
    BatchHeader, Commitment, Epoch, Genesis, Handover, Hash, Invalid, Membership, ValidatorId,
    data, encode,
};

/// Something that a committee signs with its coin's key.
pub trait Signable {
    /// Each kind has its own tag, and so has the coin. So no signature passes for one of another kind.
    const TAG: &[u8];

    /// The bytes that are signed, in the network with this genesis.
    fn message(&self, genesis: Hash) -> Vec<u8>;
}

/// The coins that have been read. Reading one takes milliseconds, which no stranger's request may cost.
static COINS: LazyLock<Cache<Hash, Attesters>> = LazyLock::new(|| Cache::new(1024));

hex_bytes! {
    /// The public key of a whole committee's coin: a point of G2, as EIP-2537 encodes it.
    GroupKey, 256
}

hex_bytes! {
    /// A whole committee's signature: a point of G1, as EIP-2537 encodes it.
    GroupSignature, 128
}

hex_bytes! {
    /// One validator's signature or a whole committee's, as a compressed point of G1.
    ShortSignature, 48
}

data! {
    /// All that a contract needs to know of a batch.
    pub struct Statement {
        /// The batch's epoch.
        pub epoch: Epoch,
        /// The batch's hash.
        pub batch: Hash,
        /// The count and Merkle root of its results.
        pub results: Commitment,
        /// The next key, if the batch is a handover that changes the key.
        pub successor: Option<Successor>,
    }

    /// The key that takes over after a handover.
    pub struct Successor {
        /// The first epoch that it signs for.
        pub first_epoch: Epoch,
        /// The key.
        pub key: GroupKey,
    }

    /// A statement that its epoch's committee has signed.
    pub struct Attestation {
        /// What was signed.
        pub statement: Statement,
        /// The committee's key. The contract keeps only its hash.
        pub key: GroupKey,
        /// The committee's signature.
        pub signature: GroupSignature,
    }

    /// What one server has of the signature on a statement: its own share, or the whole.
    #[derive(Copy)]
    pub struct SignaturePart {
        /// The validator whose share this is, or none for the whole committee's signature.
        pub signer: Option<ValidatorId>,
        /// The signature.
        pub signature: ShortSignature,
    }
}

impl Statement {
    /// The statement about a final header. If it is a handover, `genesis` must have followed it.
    pub fn of(genesis: &Genesis, header: &BatchHeader) -> Result<Self, Invalid> {
        let mut successor = None;
        if header.handover.is_some() {
            let next = genesis.eras().iter().find(
                |era| matches!(&era.handover, Some(Handover::Batch(it)) if it.header == *header),
            );
            let next = next.ok_or(Invalid::Era)?;
            let (first_epoch, key) = (next.first_epoch, *Attesters::of(&next.membership)?.key());
            if key != *Attesters::of(&genesis.at(header.epoch).membership)?.key() {
                successor = Some(Successor { first_epoch, key });
            }
        }
        Ok(Self {
            epoch: header.epoch,
            batch: header.hash(),
            results: header.results,
            successor,
        })
    }
}

impl Attestation {
    /// Checks that the committee of the statement's epoch signed it.
    pub fn verify(&self, genesis: &Genesis) -> Result<(), Invalid> {
        let attesters = Attesters::of(&genesis.at(self.statement.epoch).membership)?;
        let coordinates = self.signature.0.chunks(64).flat_map(|it| &it[16..]);
        let point = min_sig::Signature::deserialize(&Vec::from_iter(coordinates.copied()));
        let short = ShortSignature(point.map_err(|_| Invalid::Encoding)?.compress());
        // Comparing the whole checks the key and the padding too.
        (attesters.attestation(&self.statement, &short)? == *self)
            .then_some(())
            .ok_or(Invalid::Signature)?;
        attesters.check(&self.statement, &SignaturePart::whole(short))
    }
}

impl SignaturePart {
    /// A whole committee's signature.
    pub fn whole(signature: ShortSignature) -> Self {
        let signer = None;
        Self { signer, signature }
    }

    /// Whether it is the whole committee's signature, if it is genuine.
    pub fn is_whole(&self) -> bool {
        self.signer.is_none()
    }

    fn point(&self) -> Option<G1> {
        G1::decode(Copying(&self.signature.0)).ok()
    }

    fn share(&self) -> Option<PartialSignature<MinSig>> {
        Some(PartialSignature {
            index: Participant::new(self.signer?.0.into()),
            value: self.point()?,
        })
    }
}

/// The public keys of one committee's coin: the whole key, and each validator's.
#[derive(Clone)]
pub struct Attesters {
    genesis: Hash,
    sharing: Arc<Sharing<MinSig>>,
    key: Arc<GroupKey>,
}

/// One validator's secret share of a coin's key.
pub struct Attester {
    genesis: Hash,
    signer: ValidatorId,
    share: Share,
}

/// What [`Attesters::combine`] made of some parts.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Combined {
    /// The committee's signature, if there were enough good parts. It has been verified.
    pub signature: Option<ShortSignature>,
    /// The places of the parts that were found to be bad. There may be more.
    pub bad: Vec<usize>,
}

impl Attesters {
    /// Those of a council's coin.
    pub fn of(membership: &Membership) -> Result<Self, Invalid> {
        let (genesis, committee) = (membership.genesis_hash(), membership.committee());
        let size = NonZeroU32::new(committee.size() as u32).expect("a committee has members");
        let coin = &membership.council().coin;
        let read = || {
            let sharing = Sharing::<MinSig>::decode_cfg(Copying(coin), &(size, ModeVersion::v0()))
                .ok()
                .filter(|it| it.total() == size && it.required() as usize == committee.quorum())
                .ok_or(Invalid::Encoding)?;
            let point = min_sig::PublicKey::uncompress(&sharing.public().encode());
            let bytes = point.expect("it was decoded as a point").serialize();
            Ok(Self {
                genesis,
                sharing: sharing.into(),
                // EIP-2537 has the two halves of each coordinate the other way round.
                key: GroupKey(padded(&bytes, &[1, 0, 3, 2])).into(),
            })
        };
        COINS.get_or_insert_with(&Hash::of(&encode(&(genesis, size.get(), coin))), read)
    }

    /// The whole committee's key.
    pub fn key(&self) -> &GroupKey {
        &self.key
    }

    /// The signer with this secret, if it is a share of this coin.
    pub fn attester(&self, secret: &[u8]) -> Option<Attester> {
        let share = Share::decode(Copying(secret)).ok()?;
        let listed = self.sharing.partial_public(share.index).ok()?;
        (listed == share.public::<MinSig>()).then_some(Attester {
            genesis: self.genesis,
            signer: ValidatorId(share.index.get().try_into().ok()?),
            share,
        })
    }

    /// Checks one validator's share of the signature on a statement, or the whole signature.
    pub fn check<S: Signable>(&self, statement: &S, part: &SignaturePart) -> Result<(), Invalid> {
        Operation::CoinCheck.count(1);
        let key = match part.signer {
            Some(signer) => (self.sharing).partial_public(Participant::new(signer.0.into())),
            None => Ok(*self.sharing.public()),
        };
        let point = part.point().ok_or(Invalid::Encoding)?;
        let message = statement.message(self.genesis);
        key.and_then(|key| ops::verify_message::<MinSig>(&key, S::TAG, &message, &point))
            .map_err(|_| Invalid::Signature)
    }

    /// Whether these parts would make a signature if they were genuine. It costs next to nothing.
    pub fn may_suffice(&self, parts: &[SignaturePart]) -> bool {
        let signers = BTreeSet::from_iter(parts.iter().map(|part| part.signer));
        signers.contains(&None) || signers.len() >= self.sharing.required() as usize
    }

    /// Makes the committee's signature from untrusted parts, if they include it or a quorum of good
    /// shares. A liar may use another's number.
    ///
    /// Checking a share costs as much as checking the whole, so shares are checked one by one only
    /// if they fail together.
    pub fn combine(&self, statement: &impl Signable, parts: &[SignaturePart]) -> Combined {
        let mut bad = Vec::new();
        let mut is_good = |(place, part): &(usize, &SignaturePart)| {
            let verdict = self.check(statement, part);
            verdict.inspect_err(|_| bad.push(*place)).is_ok()
        };
        let (wholes, mut shares): (Vec<_>, Vec<_>) =
            parts.iter().enumerate().partition(|(_, it)| it.is_whole());
        let signature = (wholes.into_iter().find(&mut is_good))
            .map(|(_, whole)| whole.signature)
            .or_else(|| self.interpolate(statement, &shares))
            .or_else(|| {
                shares.retain(is_good);
                self.interpolate(statement, &shares)
            });
        Combined { signature, bad }
    }

    fn interpolate(
        &self,
        statement: &impl Signable,
        shares: &[(usize, &SignaturePart)],
    ) -> Option<ShortSignature> {
        let shares = shares.iter().filter_map(|(_, part)| part.share());
        let distinct = BTreeMap::from_iter(shares.map(|share| (share.index, share)));
        let point = threshold::recover(&*self.sharing, distinct.values(), &Sequential).ok()?;
        let whole = SignaturePart::whole(ShortSignature(point.encode_fixed()));
        self.check(statement, &whole).ok()?;
        Some(whole.signature)
    }

    /// Puts a committee's signature in the form that the contract takes. It is not verified.
    pub fn attestation(
        &self,
        statement: &Statement,
        signature: &ShortSignature,
    ) -> Result<Attestation, Invalid> {
        let point = min_sig::Signature::uncompress(&signature.0).map_err(|_| Invalid::Encoding)?;
        Ok(Attestation {
            statement: statement.clone(),
            key: *self.key,
            signature: GroupSignature(padded(&point.serialize(), &[0, 1])),
        })
    }
}

impl Attester {
    /// The signer with a share that is known to be this validator's.
    pub fn new(membership: &Membership, signer: ValidatorId, share: Share) -> Self {
        Self {
            genesis: membership.genesis_hash(),
            signer,
            share,
        }
    }

    /// This validator's share of the signature.
    pub fn sign<S: Signable>(&self, statement: &S) -> SignaturePart {
        Operation::CoinShare.count(1);
        let message = statement.message(self.genesis);
        let signed = threshold::sign_message::<MinSig>(&self.share, S::TAG, &message);
        SignaturePart {
            signer: Some(self.signer),
            signature: ShortSignature(signed.value.encode_fixed()),
        }
    }
}

/// Only a batch that the anchor log holds may be attested, since a rescue can replace any other, and does
/// not change the key.
impl Signable for Statement {
    const TAG: &[u8] = b"tidemark/v1/attestation";

    /// It names the network and not the era, so that a contract need not hear of a rescue.
    fn message(&self, genesis: Hash) -> Vec<u8> {
        encode(&(genesis, self))
    }
}

/// Some 48-byte field elements in this order, each padded to 64 bytes.
fn padded<const N: usize>(elements: &[u8], order: &[usize]) -> [u8; N] {
    let mut bytes = [0; N];
    for (slot, place) in bytes.chunks_mut(64).zip(order) {
        slot[16..].copy_from_slice(&elements[48 * place..][..48]);
    }
    bytes
}
