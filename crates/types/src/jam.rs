//! Proof that the whole mesh is overloaded (*jammed*), which tells clients to stop retrying.

use data_encoding::BASE64;

use crate::{Domain, Genesis, Hash, Invalid, Quorum, data, decode, encode};

/// For how many seconds a client accepts a proof. This allows for a client's clock being a little
/// ahead.
const BELIEVED_FOR: u64 = 3;

data! {
    /// Proof that the whole mesh was overloaded at some moment: a quorum of validators each signed
    /// that it was *jammed*. A client that is refused with such a proof need not try the others.
    pub struct JamProof {
        /// The Unix time, in seconds.
        pub second: u64,
        /// The validators' signatures on [`JamProof::hash`].
        pub signatures: Quorum,
    }
}

impl JamProof {
    /// What a validator signs if it is jammed in this second.
    pub fn hash(second: u64) -> Hash {
        Hash::tagged("tidemark/v1/jam", &second)
    }

    /// Checks that a quorum signed it.
    pub fn verify(&self, genesis: &Genesis) -> Result<(), Invalid> {
        self.signatures
            .verify(genesis, Domain::Jam, Self::hash(self.second))
    }

    /// Whether the proof is recent enough to act on. A liar could replay one from an earlier jam.
    pub fn is_fresh(&self, unix_ms: u64) -> bool {
        unix_ms / 1000 <= self.second.saturating_add(BELIEVED_FOR)
    }

    /// Its form in the [`JAM_HEADER`](crate::api::JAM_HEADER).
    pub fn to_header(&self) -> String {
        BASE64.encode(&encode(self))
    }

    /// Parses the value of that header, without verifying the signatures.
    pub fn from_header(value: &[u8]) -> Result<Self, Invalid> {
        decode(&BASE64.decode(value).map_err(|_| Invalid::Encoding)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The expected value was computed independently of this code, from `docs/formats.md`.
    #[test]
    fn what_is_signed_is_what_the_formats_say() {
        let expected = "0343ae6e80ecd0681c78045e193a6528b48cafd3f40bf1ac966f762a508d80a0";
        assert_eq!(JamProof::hash(1_800_000_000).to_string(), expected);
    }
}
