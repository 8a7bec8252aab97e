//! The request and JSON reply of `/v1/submissions`, the busiest route.
//!
//! Most of a receipt is its parcel's acks, so a reply carries those once however many of its
//! receipts share them.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use data_encoding::BASE64;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

use super::{Problem, json};
use crate::{
    AckedParcel, Entry, Hash, Invalid, RangeProof, Receipt, Signature, SignedHeader, Submission,
};

/// The most submissions in one request.
pub const MAX_SUBMISSIONS: usize = 256;

json! {
    /// Submissions for one validator. Sending any of them again, anywhere, is always safe.
    #[derive(BorshSerialize, BorshDeserialize)]
    pub struct SubmitRequest {
        /// The submissions.
        #[schema(max_items = 256)]
        pub submissions: Vec<Submission>,
        /// Set this if you are asking no other validator right now. This validator then packs the
        /// submissions at once, without waiting to see whether another packs them.
        #[serde(default)]
        pub sole: bool,
    }

    /// A receipt or a refusal for each submission in a request.
    #[derive(Default)]
    pub struct SubmitReply {
        /// One for each submission, in the request's order.
        pub outcomes: Vec<Outcome>,
        /// The parcels that the outcomes name: base64 of the encoding of an `AckedParcel`.
        #[schema(value_type = Vec<String>)]
        pub parcels: Vec<Base64<Arc<AckedParcel>>>,
    }

    /// A refusal, or the parts of a receipt that are not already in the request or in the reply's
    /// `parcels`.
    #[serde(rename_all = "snake_case")]
    pub enum Outcome {
        /// The submission is in a parcel that a quorum has acked.
        Acked {
            /// The parcel's index in the reply's `parcels`.
            parcel: usize,
            /// The submission's index in the parcel.
            index: u32,
            /// Its Merkle path: base64 of the encoding of a list of hashes.
            #[schema(value_type = String)]
            path: Base64<Vec<Hash>>,
            /// The signature in the parcel. If the same claim was signed twice, it may differ from
            /// the one that was sent.
            signature: Signature,
        },
        /// The submission is already in a final batch.
        Listed {
            /// The page of the batch's entries that holds the submission, with its Merkle path.
            proof: RangeProof<Entry>,
            /// The batch's signed header.
            batch: Arc<SignedHeader>,
        },
        /// The submission got no receipt. A batch may still list it.
        Refused(Problem),
    }
}

impl SubmitReply {
    /// Adds the next submission's outcome.
    pub fn push(&mut self, answer: Result<Receipt, Problem>) {
        let outcome = match answer {
            Ok(Receipt::Acked {
                submission,
                index,
                path,
                parcel,
            }) => {
                let known = self
                    .parcels
                    .iter()
                    .position(|other| other.0.header == parcel.header);
                let parcel = known.unwrap_or_else(|| {
                    self.parcels.push(Base64(parcel));
                    self.parcels.len() - 1
                });
                let signature = submission.signature;
                Outcome::Acked {
                    parcel,
                    index,
                    path: Base64(path),
                    signature,
                }
            }
            Ok(Receipt::Listed { proof, batch, .. }) => Outcome::Listed { proof, batch },
            Err(problem) => Outcome::Refused(problem),
        };
        self.outcomes.push(outcome);
    }

    /// Expands the reply into a full receipt or a refusal for each submission that was `sent`. Each
    /// receipt is for the claim that was sent, and the caller must still verify it.
    pub fn into_answers(
        self,
        sent: &[Submission],
    ) -> Result<Vec<Result<Receipt, Problem>>, Invalid> {
        if self.outcomes.len() != sent.len() {
            return Err(Invalid::Coverage);
        }
        let answer = |(outcome, &Submission { claim, .. })| {
            Ok(match outcome {
                Outcome::Acked {
                    parcel,
                    index,
                    path,
                    signature,
                } => Ok(Receipt::Acked {
                    submission: Submission { claim, signature },
                    index,
                    path: path.0,
                    parcel: self.parcels.get(parcel).ok_or(Invalid::Encoding)?.0.clone(),
                }),
                Outcome::Listed { proof, batch } => Ok(Receipt::Listed {
                    claim,
                    proof,
                    batch,
                }),
                Outcome::Refused(problem) => Err(problem),
            })
        };
        self.outcomes.into_iter().zip(sent).map(answer).collect()
    }
}

/// A value that JSON carries as the base64 of its binary encoding.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Base64<T>(pub T);

impl<T: BorshSerialize> Serialize for Base64<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&BASE64.encode(&crate::encode(&self.0)))
    }
}

impl<'de, T: BorshDeserialize> Deserialize<'de> for Base64<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text: String = Deserialize::deserialize(deserializer)?;
        let bytes = BASE64.decode(text.as_bytes()).map_err(Error::custom)?;
        crate::decode(&bytes).map(Self).map_err(Error::custom)
    }
}
