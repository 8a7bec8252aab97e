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
    Acked {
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
    },
    Listed {
        proof: RangeProof<Entry>,
        batch: Arc<SignedHeader>,
    },
    Refused {
        code: RefusalCode,
        retry_after_ms: Option<u64>,
    },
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
                CompactOutcome::Acked {
                    parcel: place as u16,
                    index,
                    path: last_path[..last_path.len() - shared].to_vec(),
                    shared: shared as u8,
                    signature: Some(submission.signature).filter(|&it| it != sent.signature),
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
    /// receipt is for the claim that was sent, and the caller must still verify it.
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
        let restore = |(outcome, sent): (_, &Submission)| {
            Ok(match outcome {
                CompactOutcome::Acked {
                    parcel,
                    index,
                    mut path,
                    shared,
                    signature,
                } => {
                    let from = last_path.len().checked_sub(shared.into());
                    path.extend_from_slice(&last_path[from.ok_or(Invalid::Encoding)?..]);
                    last_path.clone_from(&path);
                    let parcel = self
                        .parcels
                        .get(usize::from(parcel))
                        .ok_or(Invalid::Encoding)?;
                    let signature = signature.unwrap_or(sent.signature);
                    let submission = Submission { signature, ..*sent };
                    Ok(Receipt::Acked {
                        submission,
                        index,
                        path,
                        parcel: parcel.clone(),
                    })
                }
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
