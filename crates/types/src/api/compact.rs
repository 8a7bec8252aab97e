//! The binary reply to a request that submits, which is about half the size of the JSON reply.
//!
//! A busy validator sends a thousand of these a second, on the same uplink as its parcels. So the
//! reply leaves out what the client sent, and includes each parcel's acks and each shared part of a
//! Merkle path only once.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    AckedParcel, Entry, Hash, Invalid, RangeProof, Receipt, Refusal, RefusalCode, Signature,
    SignedHeader, Submission,
};

/// A receipt or a refusal for each submission in a request.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CompactReply {
    parcels: Vec<Arc<AckedParcel>>,
    outcomes: Vec<CompactOutcome>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum CompactOutcome {
    Acked(Place),
    Listed {
        proof: RangeProof<Entry>,
        batch: Arc<SignedHeader>,
    },
    Refused {
        code: RefusalCode,
        retry_after_ms: Option<u64>,
    },
    /// A parcel holds this other hash for the same vote. Only a request that [asks](super::KEEP_FIRST_HEADER)
    /// gets this.
    First(Hash, Place),
}

/// Where a parcel holds a submission.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Place {
    /// The parcel's index in `parcels`.
    parcel: u16,
    index: u32,
    /// The start of the Merkle path. The rest is the last `shared` hashes of the previous path
    /// in this reply. Submissions that are sent together are packed together, so their paths
    /// are mostly the same.
    path: Vec<Hash>,
    shared: u8,
    /// The signature in the parcel, if it differs from the one that was sent. That happens when
    /// a submitter signs the same claim twice.
    signature: Option<Signature>,
}

impl CompactReply {
    /// The reply that gives these answers to the submissions that were `sent`.
    pub fn new(sent: &[Submission], answers: Vec<Result<Receipt, Refusal>>) -> Self {
        let (mut parcels, mut last_path) = (Vec::<Arc<AckedParcel>>::new(), Vec::new());
        let shorten = |(sent, answer): (&Submission, Result<Receipt, Refusal>)| match answer {
            Ok(Receipt::Acked {
                submission,
                index,
                path,
                parcel,
            }) => {
                let known = parcels
                    .iter()
                    .position(|other| other.header == parcel.header);
                let place = known.unwrap_or_else(|| {
                    parcels.push(parcel);
                    parcels.len() - 1
                });
                let from_the_root = path.iter().rev().zip(last_path.iter().rev());
                let shared = from_the_root
                    .take_while(|(ours, last)| ours == last)
                    .count();
                last_path = path;
                let place = Place {
                    parcel: place as u16,
                    index,
                    path: last_path[..last_path.len() - shared].to_vec(),
                    shared: shared as u8,
                    signature: Some(submission.signature).filter(|&it| it != sent.signature),
                };
                match submission.claim.hash {
                    hash if hash == sent.claim.hash => CompactOutcome::Acked(place),
                    first => CompactOutcome::First(first, place),
                }
            }
            Ok(Receipt::Listed { proof, batch, .. }) => CompactOutcome::Listed { proof, batch },
            Err(Refusal {
                code,
                retry_after_ms,
                ..
            }) => CompactOutcome::Refused {
                code,
                retry_after_ms,
            },
        };
        let outcomes = sent.iter().zip(answers).map(shorten).collect();
        Self { parcels, outcomes }
    }

    /// Expands the reply into a full receipt or a refusal for each submission that was `sent`. Each
    /// receipt is for the vote that was sent, though [perhaps](super::KEEP_FIRST_HEADER) with another hash, and the
    /// caller must still verify it.
    pub fn into_answers(
        self,
        sent: &[Submission],
    ) -> Result<Vec<Result<Receipt, Refusal>>, Invalid> {
        if self.outcomes.len() != sent.len() {
            return Err(Invalid::Coverage);
        }
        // Each receipt's holder will hash its parcel, so padding there would cost hundreds of times over.
        let mut acks = self.parcels.iter().map(|it| &it.acks);
        if acks.any(|it| it.signatures.len() > it.signers.len()) {
            return Err(Invalid::Quorum);
        }
        let mut last_path = Vec::new();
        let mut acked = |mut submission: Submission, hash, mut place: Place| {
            let from = last_path.len().checked_sub(place.shared.into());
            place
                .path
                .extend_from_slice(&last_path[from.ok_or(Invalid::Encoding)?..]);
            last_path.clone_from(&place.path);
            let parcel = self.parcels.get(usize::from(place.parcel));
            submission.claim.hash = hash;
            submission.signature = place.signature.unwrap_or(submission.signature);
            Ok::<_, Invalid>(Receipt::Acked {
                submission,
                index: place.index,
                path: place.path,
                parcel: parcel.ok_or(Invalid::Encoding)?.clone(),
            })
        };
        let restore = |(outcome, sent): (_, &Submission)| {
            Ok(match outcome {
                CompactOutcome::Acked(place) => Ok(acked(*sent, sent.claim.hash, place)?),
                CompactOutcome::First(hash, place) => Ok(acked(*sent, hash, place)?),
                CompactOutcome::Listed { proof, batch } => Ok(Receipt::Listed {
                    claim: sent.claim,
                    proof,
                    batch,
                }),
                CompactOutcome::Refused {
                    code,
                    retry_after_ms,
                } => Err(Refusal {
                    retry_after_ms,
                    ..code.into()
                }),
            })
        };
        self.outcomes.into_iter().zip(sent).map(restore).collect()
    }
}
