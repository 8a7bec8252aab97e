//! Decides from the agreed digests by which rule an epoch is counted.

use std::sync::Arc;

use tidemark_types::{BatchHeader, Cause, Claim, Committee, Epoch, Registry, Trouble};

use crate::SignedDigest;
use crate::check::Authentic;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Rule {
    /// Every majority stands.
    Calm,
    /// Only those stand that the missing votes are unlikely to overturn.
    Troubled(Trouble),
    /// Every claim is late, and there are no results. The last release counts an outage's epoch so, and so
    /// must this one while [upgrades](crate::Tuning::is_on_trial) can be taken back.
    Void,
}

impl Rule {
    /// The epoch has the (f + 1)-th least of the causes that its digests name. Those are a quorum's, so
    /// one honest digest names no worse a cause, and one no better.
    pub fn agreed(
        digests: &[Arc<SignedDigest>],
        committee: Committee,
        measure: impl FnOnce(Cause) -> Trouble,
    ) -> Self {
        let digests = || digests.iter().map(|it| &it.digest);
        let causes = digests().map(|it| it.cause.max(it.is_missed().then_some(Cause::Stopped)));
        let mut causes = Vec::from_iter(causes);
        causes.sort_unstable();
        match causes[committee.faults()] {
            None => Self::Calm,
            Some(_) if digests().all(|it| it.cause.is_none()) => Self::Void,
            Some(cause) => Self::Troubled(measure(cause)),
        }
    }

    /// The rule by which a final batch was counted. One without results may as well have been void.
    pub fn of(header: &BatchHeader) -> Self {
        match header.trouble() {
            Some(trouble) => Self::Troubled(trouble),
            None if header.results.count == 0 => Self::Void,
            None => Self::Calm,
        }
    }

    pub fn trouble(self) -> Option<Trouble> {
        match self {
            Self::Troubled(trouble) => Some(trouble),
            Self::Calm | Self::Void => None,
        }
    }
}

/// Finds out how many keys voted in a troubled epoch whose batch has these parcels and redeemed claims.
pub(super) fn measure(
    cause: Cause,
    epoch: Epoch,
    registry: &Registry,
    (parcels, redeemed): (&[Authentic], &[Claim]),
) -> Trouble {
    let bundles = parcels.iter().flat_map(|it| it.submissions.bundles());
    let timely = bundles.filter(|it| it.snapshots().any(|it| it.epoch == epoch));
    let redeemed = redeemed.iter().filter(|it| it.epoch == epoch);
    let requests = (timely.map(|it| (it.submitter(), Some(it.signature()))))
        .chain(redeemed.map(|it| (it.submitter, None)));
    // Each voter's signature, unless it has several.
    let mut voters = foldhash::HashMap::default();
    for (submitter, signature) in requests {
        let only = voters.entry(submitter).or_insert(signature);
        *only = only.filter(|_| *only == signature);
    }
    Trouble {
        cause,
        keys: registry.key_count(),
        voters: voters.len() as u32,
        whole: voters.values().flatten().count() as u32,
        is_given_up: false,
    }
}
