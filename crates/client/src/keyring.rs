//! [`Keyring`]: what the sender of a request knows of its submitters' keys.

use tidemark_types::{Claim, PublicKey, Submission, SubmitterId};

/// The keys behind a request's submissions, as far as its sender has them. A gateway has none, and
/// gives `None`.
pub trait Keyring: Send + Sync {
    /// A submitter's key. With it, a refusal as `bad_signature` needs no second opinion.
    fn public_key(&self, submitter: SubmitterId) -> Option<PublicKey>;

    /// Signs a claim alone, because a validator cannot take its bundle whole. This is asked only
    /// for a claim in a bundle that [`public_key`](Self::public_key) has really signed.
    fn sign_alone(&self, claim: Claim) -> Option<Submission>;
}

/// One submitter's public key, or no key at all.
impl Keyring for Option<(SubmitterId, PublicKey)> {
    fn public_key(&self, submitter: SubmitterId) -> Option<PublicKey> {
        self.filter(|(id, _)| *id == submitter).map(|(_, key)| key)
    }

    fn sign_alone(&self, _: Claim) -> Option<Submission> {
        None
    }
}
