use borsh::BorshSerialize;
use sha2::{Digest, Sha256};

use crate::meter::Operation;

crate::hex::hex_bytes! {
    /// A SHA-256 hash. As text it is written in hex, and read from hex or from a raw SHA-256 CID.
    Hash, 32, or from_cid, "bafkrei[a-h][a-z2-7]{50}[aeimquy4]", "a raw SHA-256 CID (bafkrei...)"
}

impl Hash {
    /// Stands where there is nothing to hash: before a lane's first parcel, and for an empty tree.
    pub const ZERO: Self = Self([0; 32]);

    /// The plain SHA-256 of some bytes, as a snapshotter would hash its content.
    pub fn of(bytes: &[u8]) -> Self {
        Operation::HashBlock.count(bytes.len() / 64 + 1);
        Self(Sha256::digest(bytes).into())
    }

    /// The hash of a value's encoding, behind a tag that keeps kinds of value apart.
    pub fn tagged(tag: &str, value: &impl BorshSerialize) -> Self {
        Self::of(&crate::encode(&(tag, value)))
    }
}

/// The digest in a version 1 CID of raw bytes hashed with SHA-256, in its usual base32.
fn from_cid(text: &str) -> Option<[u8; 32]> {
    const PREFIX: [u8; 4] = [0x01, 0x55, 0x12, 32];
    let digits = text.strip_prefix('b')?.to_ascii_uppercase();
    let bytes = data_encoding::BASE32_NOPAD.decode(digits.as_bytes()).ok()?;
    bytes.strip_prefix(&PREFIX)?.try_into().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_raw_cid_is_the_same_hash_and_any_other_cid_is_none() {
        let raw = "bafkreifzjut3te2nhyekklss27nh3k72ysco7y32koao5eei66wof36n5e";
        assert_eq!(raw.parse(), Ok(Hash::of(b"hello world")));
        assert!(raw.replace("bafkrei", "bafybei").parse::<Hash>().is_err());
    }
}
