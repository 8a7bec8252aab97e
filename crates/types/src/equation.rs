//! Ed25519's batch equation, for processors that have AVX2 and lack AVX-512.
//!
//! Our Ed25519 library has no vector code for these, and `curve25519-dalek` has. That library
//! supplies all the arithmetic here. This module only adds up ZIP-215's equation. A signature
//! `(R, s)` by the key `A` is valid if `8 (R + h A − s B) = 0`, where `B` is the curve's base point
//! and `h` is the hash of `R`, `A` and the message. A batch multiplies each signature's equation by a
//! random 128-bit weight, and checks that the sum of them all is zero.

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

/// Turning a key into a point takes a square root, which is a fifth of a check. The same keys sign
/// in every epoch, so this many points are kept. They take about 15 MB.
const KEPT_KEYS: usize = 1 << 16;

static POINTS: LazyLock<Cache<PublicKey, EdwardsPoint>> = LazyLock::new(|| Cache::new(KEPT_KEYS));

/// A signature, and all that it is said to sign.
pub(crate) struct Signed<'a> {
    pub key: &'a PublicKey,
    pub domain: Domain,
    pub message: &'a [u8],
    pub signature: &'a Signature,
}

/// Whether every signature is valid. Whoever chose them must be unable to foresee the `weights`.
pub(crate) fn holds<'a>(
    batch: impl Iterator<Item = Signed<'a>>,
    weights: &mut impl CryptoRng,
) -> bool {
    weighted_sum(batch, weights).is_some_and(|sum| sum.mul_by_cofactor().is_identity())
}

/// Gives nothing if a key or an `R` is not on the curve, or an `s` is not reduced.
fn weighted_sum<'a>(
    batch: impl Iterator<Item = Signed<'a>>,
    weights: &mut impl CryptoRng,
) -> Option<EdwardsPoint> {
    let (mut factors, mut points) = (vec![Scalar::ZERO], vec![ED25519_BASEPOINT_POINT]);
    // The signatures of one key share one term.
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

/// The `h` of the equation. The message is signed behind its domain's tag and the tag's length.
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
