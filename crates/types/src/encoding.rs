//! The one binary encoding, and why what was decoded may be invalid.

/// Why a signed object or a proof failed verification.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Invalid {
    /// The bytes are not an encoding of the expected thing.
    #[error("the encoding is malformed")]
    Encoding,
    /// A signature does not verify, or its signer is unknown.
    #[error("a signature does not verify against this genesis")]
    Signature,
    /// The signers belong to a later committee than any whose handover is known.
    #[error("it is signed by a later committee than any that is known: fetch /v1/handovers")]
    Era,
    /// The signatures were good until a rescue made that epoch anew.
    #[error("a rescue has replaced it: it was signed for a history that was never anchored")]
    Replaced,
    /// Fewer than n − f validators signed.
    #[error("it is not signed by a quorum of validators")]
    Quorum,
    /// The contents are not those that the header commits to.
    #[error("the contents do not match the signed header")]
    Contents,
    /// The proof is genuine, but does not answer the question that was asked.
    #[error("the proof does not cover what was asked")]
    Coverage,
}

/// The canonical binary encoding of a value.
pub fn encode(value: &impl borsh::BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("writing to memory cannot fail")
}

/// Decodes a value. Fails if any bytes are left over.
pub fn decode<T: borsh::BorshDeserialize>(bytes: &[u8]) -> Result<T, Invalid> {
    borsh::from_slice(bytes).map_err(|_| Invalid::Encoding)
}
