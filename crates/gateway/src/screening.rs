//! Sorts bundles by what they are worth to the validator. It reads no clock and no socket.
//!
//! The validator is the judge, and only it knows whether a vote is a repeat from before a key was
//! replaced. So a bundle is refused here only if no registry that could judge it would take it.

use foldhash::{HashMap, HashSet};
use tidemark_client::FIRST_FEW;
use tidemark_types::{Bundle, Checks, Claim, Epoch, Membership, Submission, SubmitterId};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// It is genuine, timely and within its submitter's allowance, and we have seen none of it before.
    New {
        /// A busy validator packs a submitter's later submissions after everyone's first few.
        is_past_first_few: bool,
    },
    /// The validator may refuse it, or have answered it already.
    Doubtful,
    /// It is not signed by the only key that its submitter has ever had.
    Forged,
}

/// Whether each bundle has its submitter's signature, or `None` if the registry does not allow its claims.
pub fn check(membership: &Membership, bundles: &[Bundle<&[Submission]>]) -> Vec<Option<bool>> {
    let mut checks = Checks::new(membership);
    let push = |it: &Bundle<_>| it.check(membership.registry(), &mut checks).is_ok();
    let are_allowed = Vec::from_iter(bundles.iter().map(push));
    let mut verdicts = checks.verdicts().into_iter();
    let verdict = |is_allowed: bool| is_allowed.then(|| verdicts.next()).flatten();
    are_allowed.into_iter().map(verdict).collect()
}

/// The new claims of the epoch in progress. The submitters' allowances bound them.
#[derive(Default)]
pub struct Seen {
    epoch: Epoch,
    claims: HashSet<Claim>,
    counts: HashMap<SubmitterId, u32>,
}

impl Seen {
    /// Judges a bundle that has been [checked](check), and remembers it if it is new. The
    /// `membership` is the newest of the epochs up to `last_open`, if that is known.
    pub fn judge(
        &mut self,
        (membership, last_open): (&Membership, Option<Epoch>),
        now: Epoch,
        bundle: &Bundle<&[Submission]>,
        is_genuine: Option<bool>,
    ) -> Verdict {
        let (registry, submitter) = (membership.registry(), bundle.submitter());
        if is_genuine == Some(false)
            && registry.former_keys(submitter).is_empty()
            && last_open >= Some(now.max(bundle.epoch()))
        {
            return Verdict::Forged;
        }
        if is_genuine != Some(true) || bundle.epoch() != now {
            return Verdict::Doubtful;
        }
        if self.epoch != now {
            self.epoch = now;
            self.claims.clear();
            self.counts.clear();
        }
        let count = self.counts.entry(submitter).or_default();
        let total = *count + bundle.len() as u32;
        if total > registry.allowance(submitter, membership.limits())
            || bundle.iter().any(|it| self.claims.contains(&it.claim))
        {
            return Verdict::Doubtful;
        }
        *count = total;
        self.claims.extend(bundle.iter().map(|it| it.claim));
        Verdict::New {
            is_past_first_few: total > FIRST_FEW,
        }
    }

    /// Forgets a new bundle that the validator could not take, so that its client may send it again.
    pub fn forget(&mut self, bundle: &[Submission]) {
        for Submission { claim, .. } in bundle {
            if self.claims.remove(claim) {
                (self.counts.entry(claim.submitter)).and_modify(|it| *it -= 1);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tidemark_types::{
        Charter, Genesis, Hash, Limits, Member, ProjectId, SecretKey, bundles, sign_bundles,
    };

    use super::*;

    const NOW: Epoch = Epoch(7);

    fn key(seed: u8) -> SecretKey {
        SecretKey::from_seed([seed; 32])
    }

    /// It has one submitter, whose key is `key(0)`.
    fn genesis() -> Genesis {
        let mut keys = [1, 2, 3, 4].map(|seed| key(seed).public());
        keys.sort();
        let member = |key: tidemark_types::PublicKey| Member {
            name: key.to_string(),
            key,
        };
        let charter = Charter {
            start_ms: 0,
            epoch_ms: 1000,
            limits: Limits::for_submitters(1),
            validators: keys.map(member).into(),
            coin: Vec::new(),
            projects: 1,
            submitters: vec![key(0).public()],
            described: Vec::new(),
            assignments: Vec::new(),
            registrar: None,
        };
        Genesis::trusted(charter).unwrap()
    }

    fn claim(epoch: Epoch, number: u32) -> Claim {
        Claim {
            project: ProjectId(0),
            epoch,
            submitter: SubmitterId(0),
            hash: Hash::of(&number.to_le_bytes()),
        }
    }

    fn judge(seen: &mut Seen, last_open: Option<Epoch>, claim: Claim, signer: u8) -> Verdict {
        let genesis = genesis();
        let signed = sign_bundles(&[claim], &genesis, &key(signer));
        let bundles = Vec::from_iter(bundles(&signed));
        let is_genuine = check(&genesis, &bundles)[0];
        seen.judge((&genesis, last_open), NOW, &bundles[0], is_genuine)
    }

    #[test]
    fn a_bad_signature_is_refused_only_while_no_unknown_registry_could_take_it() {
        let verdict = |last_open, epoch| judge(&mut Seen::default(), last_open, claim(epoch, 0), 9);
        assert_eq!(verdict(Some(NOW), NOW), Verdict::Forged);
        assert_eq!(verdict(None, NOW), Verdict::Doubtful);
        assert_eq!(verdict(Some(NOW), NOW.next()), Verdict::Doubtful);
        assert_eq!(verdict(Some(NOW.minus(1)), NOW.minus(1)), Verdict::Doubtful);
    }

    #[test]
    fn a_key_has_only_its_allowance_of_new_claims_and_a_forger_spends_none_of_it() {
        let (genesis, seen) = (genesis(), &mut Seen::default());
        let allowance = (genesis.registry()).allowance(SubmitterId(0), genesis.limits());
        for number in 0..allowance {
            let mut verdict = |signer| judge(seen, Some(NOW), claim(NOW, number), signer);
            let is_past_first_few = number >= FIRST_FEW;
            assert_eq!(verdict(9), Verdict::Forged);
            assert_eq!(verdict(0), Verdict::New { is_past_first_few });
            assert_eq!(verdict(0), Verdict::Doubtful);
        }
        let extra = judge(seen, Some(NOW), claim(NOW, allowance), 0);
        assert_eq!(
            (extra, seen.claims.len() as u32),
            (Verdict::Doubtful, allowance)
        );
    }

    #[test]
    fn a_genuine_claim_of_another_epoch_is_in_doubt() {
        for epoch in [NOW.minus(1), NOW.next()] {
            let verdict = judge(&mut Seen::default(), Some(NOW.next()), claim(epoch, 0), 0);
            assert_eq!(verdict, Verdict::Doubtful);
        }
    }
}
