//! SHA-256 hashes, and how they are parsed from hex or from an IPFS identifier.

use borsh::BorshSerialize;
use sha2::{Digest, Sha256};

use crate::meter::Operation;

crate::hex::hex_bytes! {
    /// A SHA-256 hash. As text it is written in hex, and read from hex or from an IPFS identifier
    /// (CID).
    Hash, 32, or from_cid, "baf(kr|yb)ei[a-h][a-z2-7]{50}[aeimquy4]|Qm[1-9A-HJ-NP-Za-km-z]{44}", "a SHA-256 CID (Qm..., bafybei... or bafkrei...)"
}

impl Default for Hash {
    fn default() -> Self {
        Self::ZERO
    }
}

impl Hash {
    /// The placeholder where there is nothing to hash: the predecessor of a lane's first parcel,
    /// and the root of an empty tree.
    pub const ZERO: Self = Self([0; 32]);

    /// The plain SHA-256 of some bytes, as a snapshotter would hash its content.
    pub fn of(bytes: &[u8]) -> Self {
        Operation::HashBlock.count(bytes.len() / 64 + 1);
        Self(Sha256::digest(bytes).into())
    }

    /// The hash of a tag followed by a value's encoding. Each type has its own tag (domain
    /// separation), so values of different types never share a hash.
    pub fn tagged(tag: &str, value: &impl BorshSerialize) -> Self {
        Self::of(&crate::encode(&(tag, value)))
    }
}

/// The digest in an IPFS identifier that holds a SHA-256: version 0 (`Qm…`), or version 1 in its
/// usual base32, of raw bytes (`bafkrei…`) or of an IPFS file (`bafybei…`).
fn from_cid(text: &str) -> Option<[u8; 32]> {
    const SHA_256: [u8; 2] = [0x12, 32];
    const RAW: u8 = 0x55;
    const FILE: u8 = 0x70;
    let digest = |multihash: &[u8]| multihash.strip_prefix(&SHA_256)?.try_into().ok();
    // Decoding base58 takes quadratic time, so the length is checked first.
    if text.starts_with("Qm") && text.len() == 46 {
        return digest(&bs58::decode(text).into_vec().ok()?);
    }
    let digits = text.strip_prefix('b')?.to_ascii_uppercase();
    match &data_encoding::BASE32_NOPAD.decode(digits.as_bytes()).ok()?[..] {
        [1, RAW | FILE, multihash @ ..] => digest(multihash),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cid_that_holds_a_sha_256_is_that_hash_and_any_other_cid_is_none() {
        let raw = "bafkreifzjut3te2nhyekklss27nh3k72ysco7y32koao5eei66wof36n5e";
        assert_eq!(raw.parse(), Ok(Hash::of(b"hello world")));

        // The two names of one file, from the IPFS documentation.
        let file: Hash = "c3c4733ec8affd06cf9e9ff50ffc6bcd2ec85a6170004bb709669c31de94391a"
            .parse()
            .unwrap();
        assert_eq!(
            "QmbWqxBEKC3P8tqsKc98xmWNzrzDtRLMiMPL8wBuTGsMnR".parse(),
            Ok(file)
        );
        assert_eq!(
            "bafybeigdyrzt5sfp7udm7hu76uh7y26nf3efuylqabf3oclgtqy55fbzdi".parse(),
            Ok(file)
        );

        let blake3 = raw.replace("bafkrei", "bafkr4i");
        for other in [&blake3, &format!("Qm{}", "z".repeat(44)), &raw[..58]] {
            assert!(other.parse::<Hash>().is_err(), "{other}");
        }
    }
}
