//! Bundles: several claims of one submitter for one epoch, under one signature.
//!
//! A bundle has no encoding of its own. In a request or a parcel it is a run of submissions that
//! repeat its signature, so a receipt is the same whether or not its claim was bundled. Every list
//! of submissions [splits](bundles) into bundles in exactly one way, and part of a bundle is just a
//! bundle whose signature fails.
//!
//! No registered key has a signature that fits two different bundles. So genuine bundles can be
//! laid end to end in any order, and will split into the same bundles again.

use std::ops::Deref;
use std::sync::Arc;

use crate::{
    Checks, Claim, Domain, Epoch, Invalid, Membership, PublicKey, Registry, SecretKey, Signature,
    Submission, SubmitterId,
};

/// The most claims under one signature.
pub const MAX_BUNDLE: usize = 16;

/// From 1 to [`MAX_BUNDLE`] submissions with one submitter, one epoch and one signature, which has
/// not been checked. It dereferences to those submissions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bundle<S = Arc<[Submission]>>(S);

/// Splits a request's or a parcel's submissions into their bundles.
pub fn bundles(mut rest: &[Submission]) -> impl Iterator<Item = Bundle<&[Submission]>> {
    std::iter::from_fn(move || {
        let signature = &rest.first()?.signature;
        let run = rest.iter().take_while(|it| it.signature == *signature);
        rest.split_off(..first_bundle_len(run.map(|it| &it.claim)))
            .map(Bundle)
    })
}

/// What to put between two submissions so that they are not read as one bundle, if they might be.
/// A forgery that copies a genuine bundle's signature would otherwise get both refused. The spacer
/// has another signature, and is refused in its turn.
pub fn spacer(last: &Submission, next: &Submission) -> Option<Submission> {
    let mut spacer = *last;
    spacer.signature.0[0] ^= 1;
    (last.signature == next.signature).then_some(spacer)
}

/// Signs claims with as few signatures as their order allows: neighbours with the same submitter
/// and epoch share one. The submissions are in the order of the claims, and must be sent so.
pub fn sign_bundles(claims: &[Claim], membership: &Membership, key: &SecretKey) -> Vec<Submission> {
    let sign = |bundle: UnsignedBundle| {
        let signature = key.sign(membership, bundle.domain(), &bundle);
        bundle
            .0
            .into_iter()
            .map(move |claim| Submission { claim, signature })
    };
    unsigned_bundles(claims).flat_map(sign).collect()
}

/// Groups claims as [`sign_bundles`] does, for a caller that makes its own signatures.
pub fn unsigned_bundles(mut rest: &[Claim]) -> impl Iterator<Item = UnsignedBundle> {
    std::iter::from_fn(move || {
        let claims = rest.split_off(..first_bundle_len(rest.iter()))?;
        (!claims.is_empty()).then(|| UnsignedBundle(claims.to_vec()))
    })
}

/// How many of the first claims one signature covers.
fn first_bundle_len<'a>(mut claims: impl Iterator<Item = &'a Claim>) -> usize {
    let Some(first) = claims.next() else {
        return 0;
    };
    let belongs = |(len, next): &(usize, &Claim)| may_follow(first, *len, next);
    1 + (1..).zip(claims).take_while(belongs).count()
}

/// Whether `next` can join a bundle that has `len` claims so far. A bundle ends where its first claim
/// comes again, so one that is sent twice is read as two.
#[inline]
pub(crate) fn may_follow(first: &Claim, len: usize, next: &Claim) -> bool {
    len < MAX_BUNDLE
        && (next.submitter, next.epoch) == (first.submitter, first.epoch)
        && next != first
}

/// The claims of one bundle. Its encoding is what their submitter signs.
#[derive(Clone, Debug)]
pub struct UnsignedBundle(Vec<Claim>);

impl UnsignedBundle {
    /// The claims, of which there is at least one.
    pub fn claims(&self) -> &[Claim] {
        &self.0
    }

    /// The domain to sign it in.
    pub fn domain(&self) -> Domain {
        match self.0[..] {
            [_] => Domain::Submission,
            _ => Domain::Bundle,
        }
    }
}

impl borsh::BorshSerialize for UnsignedBundle {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        let first = &self.0[0];
        if self.domain() == Domain::Submission {
            return first.serialize(writer);
        }
        (first.submitter, first.epoch, self.0.len() as u32).serialize(writer)?;
        self.0
            .iter()
            .try_for_each(|it| (it.project, it.hash).serialize(writer))
    }
}

impl<S: Deref<Target = [Submission]>> Bundle<S> {
    /// Wraps submissions that are known to be one bundle.
    pub(crate) fn already_split(submissions: S) -> Self {
        Self(submissions)
    }

    /// The submitter of all its claims.
    pub fn submitter(&self) -> SubmitterId {
        self[0].claim.submitter
    }

    /// The epoch of all its claims.
    pub fn epoch(&self) -> Epoch {
        self[0].claim.epoch
    }

    /// The signature that all its submissions repeat.
    pub fn signature(&self) -> &Signature {
        &self[0].signature
    }

    /// A copy that borrows nothing, and is cheap to clone.
    pub fn shared(&self) -> Bundle {
        Bundle(self[..].into())
    }

    /// Adds to `checks` that `key` signed the bundle.
    pub fn push_to(&self, key: &PublicKey, checks: &mut Checks) {
        let signed = UnsignedBundle(self.iter().map(|it| it.claim).collect());
        checks.push(key, signed.domain(), &signed, self.signature());
    }

    /// Adds the submitter's signature to `checks`. Fails unless the registry allows every claim.
    pub fn check(&self, registry: &Registry, checks: &mut Checks) -> Result<(), Invalid> {
        let signer = |it: &Submission| registry.signer(&it.claim);
        let key = self.iter().map(signer).reduce(Result::and);
        self.push_to(key.and_then(Result::ok).ok_or(Invalid::Signature)?, checks);
        Ok(())
    }

    /// Whether `key` signed the bundle.
    #[must_use]
    pub fn verify(&self, membership: &Membership, key: &PublicKey) -> bool {
        let mut checks = Checks::new(membership);
        self.push_to(key, &mut checks);
        checks.all_pass()
    }
}

impl From<Submission> for Bundle {
    fn from(lone: Submission) -> Self {
        Self([lone].into())
    }
}

impl<S: Deref<Target = [Submission]>> Deref for Bundle<S> {
    type Target = [Submission];

    fn deref(&self) -> &[Submission] {
        &self.0
    }
}
