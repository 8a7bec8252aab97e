//! Batch verification of Ed25519 signatures, for processors that have AVX2 but not AVX-512.
//!
//! Our main Ed25519 library has no vector code for these processors, but `curve25519-dalek` has. So
//! that crate does all the curve arithmetic here, and this module only assembles the equation of
//! ZIP-215.
//!
//! A signature `(R, s)` by the key `A` is valid if `8 (R + h A − s B) = 0`, where `B` is the
//! curve's base point and `h` is the hash of `R`, `A` and the message. A batch multiplies each
//! signature's equation by a random 128-bit weight, and checks that their sum is zero.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::{IsIdentity, VartimeMultiscalarMul};
use curve25519_dalek::{EdwardsPoint, Scalar};
use quick_cache::sync::Cache;
use rand::{CryptoRng, RngExt};
use sha2::{Digest, Sha512};

use crate::{Domain, PublicKey, Signature};

/// How many decompressed public keys to cache, which takes about 15 MB. Decompressing a key needs a
/// square root, which is a fifth of the cost of a check, and the same keys sign in every epoch.
const KEPT_KEYS: usize = 1 << 16;

static POINTS: LazyLock<Cache<PublicKey, EdwardsPoint>> = LazyLock::new(|| Cache::new(KEPT_KEYS));

/// One signature to verify, with its key and its message.
pub(crate) struct Signed<'a> {
    pub key: &'a PublicKey,
    pub domain: Domain,
    pub message: &'a [u8],
    pub signature: &'a Signature,
}

/// Whether every signature is valid. Whoever made the signatures must be unable to predict
/// `weights`.
pub(crate) fn holds<'a>(
    batch: impl Iterator<Item = Signed<'a>>,
    weights: &mut impl CryptoRng,
) -> bool {
    weighted_sum(batch, weights).is_some_and(|sum| sum.mul_by_cofactor().is_identity())
}

/// The weighted sum of the signatures' equations. Returns `None` if a key or an `R` is not on the
/// curve, or an `s` is not reduced.
fn weighted_sum<'a>(
    batch: impl Iterator<Item = Signed<'a>>,
    weights: &mut impl CryptoRng,
) -> Option<EdwardsPoint> {
    let (mut factors, mut points) = (vec![Scalar::ZERO], vec![ED25519_BASEPOINT_POINT]);
    // The signatures by one key are combined into one term, which saves a multiplication for each.
    let mut by_key = BTreeMap::<&PublicKey, Scalar>::new();
    for signed in batch {
        let (r, s) = (
            signed.signature.0.first_chunk()?,
            signed.signature.0.last_chunk()?,
        );
        let weight = Scalar::from(weights.random::<u128>());
        factors[0] -= weight * Scalar::from_canonical_bytes(*s).into_option()?;
        *by_key.entry(signed.key).or_default() += weight * challenge(r, &signed);
        factors.push(weight);
        points.push(CompressedEdwardsY(*r).decompress()?);
    }
    for (key, factor) in by_key {
        factors.push(factor);
        points.push(point_of(key)?);
    }
    Some(EdwardsPoint::vartime_multiscalar_mul(factors, points))
}

/// The `h` of the equation. What is signed is the length of the domain's tag, the tag, and then the
/// message.
fn challenge(
    r: &[u8; 32],
    Signed {
        key,
        domain,
        message,
        ..
    }: &Signed,
) -> Scalar {
    let tag = domain.tag().as_bytes();
    let parts = [r, &key.0, &[tag.len() as u8][..], tag, message];
    let hash = parts
        .iter()
        .fold(Sha512::new(), Sha512::chain_update)
        .finalize();
    Scalar::from_bytes_mod_order_wide(&hash.into())
}

fn point_of(key: &PublicKey) -> Option<EdwardsPoint> {
    POINTS.get(key).or_else(|| {
        let point = CompressedEdwardsY(key.0).decompress()?;
        POINTS.insert(*key, point);
        Some(point)
    })
}
