use borsh::BorshSerialize;
use sha2::{Digest, Sha256};

crate::hex::hex_bytes! {
    /// A SHA-256 hash.
    Hash, 32
}

impl Hash {
    /// Stands where there is nothing to hash: before a lane's first parcel, and for an empty tree.
    pub const ZERO: Self = Self([0; 32]);

    /// The plain SHA-256 of some bytes, as a snapshotter would hash its content.
    pub fn of(bytes: &[u8]) -> Self {
        Self(Sha256::digest(bytes).into())
    }

    /// The hash of a value's encoding, behind a tag that keeps kinds of value apart.
    pub fn tagged(tag: &str, value: &impl BorshSerialize) -> Self {
        Self::of(&crate::encode(&(tag, value)))
    }
}
