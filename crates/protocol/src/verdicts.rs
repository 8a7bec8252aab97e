//! Checks the signatures of clients' bundles. This runs on a validator's workers, and at its gateways.

use tidemark_types::{Bundle, Checks, Domain, Genesis, PublicKey, Sieve};

/// What the check of one bundle found.
pub enum Verdict {
    /// The submitter signed it.
    Genuine,
    /// The submitter did not sign this bundle.
    Forged {
        /// It did sign the submissions at these indexes alone: a forgery that copies a lone
        /// submission's signature makes the two look like a bundle.
        but_for: Vec<usize>,
    },
}

/// A verdict for each bundle of a job, and the sieve for the next job.
pub struct Verdicts {
    /// In the order of the bundles.
    pub each: Vec<Verdict>,
    /// What the check has learnt of how common forgeries are.
    pub sieve: Sieve,
}

/// Judges each bundle by the key that should have signed it.
pub fn judge(genesis: &Genesis, bundles: &[(Bundle, PublicKey)], mut sieve: Sieve) -> Verdicts {
    let mut whole = Checks::new(genesis);
    for (bundle, key) in bundles {
        bundle.push_to(key, &mut whole);
    }
    let (mut verdicts, mut alone, mut places) = (Vec::new(), Checks::new(genesis), Vec::new());
    for ((bundle, key), is_genuine) in bundles.iter().zip(whole.sift(&mut sieve)) {
        if is_genuine {
            verdicts.push(Verdict::Genuine);
            continue;
        }
        for (index, it) in bundle.iter().enumerate().filter(|_| bundle.len() > 1) {
            alone.push(key, Domain::Submission, &it.claim, &it.signature);
            places.push((verdicts.len(), index));
        }
        verdicts.push(Verdict::Forged {
            but_for: Vec::new(),
        });
    }
    for ((place, index), is_genuine) in places.into_iter().zip(alone.verdicts()) {
        if is_genuine && let Verdict::Forged { but_for } = &mut verdicts[place] {
            but_for.push(index);
        }
    }
    Verdicts {
        each: verdicts,
        sieve,
    }
}
