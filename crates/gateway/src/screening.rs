//! Sorts bundles by what they are worth to the validator. It reads no clock and no socket.
//!
//! The validator is the judge, and only it knows whether a vote is a repeat from before a key was
//! replaced. So a bundle is refused here only if no registry that could judge it would take it.

use std::collections::BTreeMap;

use foldhash::HashMap;
use tidemark_admission::Sightings;
use tidemark_client::FIRST_FEW;
use tidemark_protocol::{Tuning, verdicts};
use tidemark_types::{Bundle, Claim, Epoch, Genesis, Membership, Sieve, Submission, SubmitterId};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// It is genuine, neither too early nor too late, and within its submitter's allowance, and we have
    /// not lately seen it.
    New(New),
    /// The validator may refuse it, or have answered it already.
    Doubtful,
    /// It is not signed by the only key that its submitter has ever had.
    Forged,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct New {
    /// The epoch that is likely to carry it.
    carrier: Epoch,
    pub is_late: bool,
    /// A busy validator packs a submitter's later submissions after everyone's first few.
    pub is_past_first_few: bool,
}

/// Whether each bundle has its submitter's signature, by the validator's own check. It is `None` if the
/// registry does not allow all its claims, or if some of them were signed alone.
pub fn check(
    genesis: &Genesis,
    membership: &Membership,
    bundles: &[Bundle<&[Submission]>],
    sieve: &mut Sieve,
) -> Vec<Option<bool>> {
    let signer = |it: &Submission| membership.registry().signer(&it.claim).copied();
    let key = |it: &Bundle<&[Submission]>| it.iter().map(signer).reduce(Result::and)?.ok();
    let keys = Vec::from_iter(bundles.iter().map(key));
    let allowed = (bundles.iter().zip(&keys)).filter_map(|(it, key)| Some((it.shared(), (*key)?)));
    let verdicts = verdicts::judge(genesis, &Vec::from_iter(allowed), *sieve);
    *sieve = verdicts.sieve;
    let mut verdicts = verdicts.each.into_iter().map(|it| match it {
        verdicts::Verdict::Genuine => Some(true),
        verdicts::Verdict::Forged { but_for } => but_for.is_empty().then_some(false),
    });
    Vec::from_iter(keys.iter().map(|key| key.and_then(|_| verdicts.next()?)))
}

/// Remembers the new bundles. The submitters' allowances bound them.
#[derive(Default)]
pub struct Screen {
    sightings: Sightings,
    /// How many submissions each submitter has had, by the epoch that is to carry them and by whether they
    /// are late. Those are counted apart, since anyone who has seen an old vote can send it again.
    counts: BTreeMap<(Epoch, bool), HashMap<SubmitterId, u32>>,
}

impl Screen {
    /// Judges a bundle that has been [checked](check), and remembers it if it is new. The
    /// `membership` is the newest of the epochs up to `last_open`, if that is known.
    pub fn judge(
        &mut self,
        (membership, last_open): (&Membership, Option<Epoch>),
        (genesis, now_ms): (&Genesis, u64),
        bundle: &Bundle<&[Submission]>,
        is_genuine: Option<bool>,
    ) -> Verdict {
        let (registry, first) = (membership.registry(), &bundle[0].claim);
        let now = genesis.epoch_at(now_ms);
        let (carrier, is_late) = (now.max(first.epoch), first.epoch < now);
        if is_genuine == Some(false)
            && registry.former_keys(first.submitter).is_empty()
            && last_open >= Some(carrier)
        {
            return Verdict::Forged;
        }
        let early_ms = genesis.start_ms(first.epoch).saturating_sub(now_ms);
        if is_genuine != Some(true)
            || early_ms
                > Tuning::default()
                    .skew_ms
                    .min(genesis.charter().epoch_ms.into())
            || !first.window(membership).contains(&carrier)
            || self.sightings.has(first)
        {
            return Verdict::Doubtful;
        }
        self.counts.retain(|(epoch, _), _| *epoch >= now);
        let counts = self.counts.entry((carrier, is_late)).or_default();
        let count = counts.entry(first.submitter).or_default();
        let total = *count + bundle.len() as u32;
        if total > registry.allowance(first.submitter, membership.limits()) {
            return Verdict::Doubtful;
        }
        *count = total;
        self.sightings.note(now, first);
        Verdict::New(New {
            carrier,
            is_late,
            is_past_first_few: total > FIRST_FEW,
        })
    }

    /// Forgets a new bundle that the validator could not take, so that its client may send it again. It
    /// begins with the claim `first`, and has so many.
    pub fn forget(&mut self, new: New, first: &Claim, size: usize) {
        self.sightings.forget(first);
        let counts = self.counts.get_mut(&(new.carrier, new.is_late));
        if let Some(count) = counts.and_then(|it| it.get_mut(&first.submitter)) {
            *count = count.saturating_sub(size as u32);
        }
    }
}

#[cfg(test)]
mod tests {
    use tidemark_types::{
        Charter, Hash, Limits, Member, ProjectId, SecretKey, bundles, sign_bundles,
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
            epoch_ms: 12_000,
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

    /// The verdict on a request of one bundle, which comes this long before the cutoff of [`NOW`].
    fn judge_sent(
        screen: &mut Screen,
        last_open: Option<Epoch>,
        sent: &[Submission],
        left_ms: u64,
    ) -> Verdict {
        let genesis = genesis();
        let bundles = Vec::from_iter(bundles(sent));
        let is_genuine = check(&genesis, &genesis, &bundles, &mut Sieve::default())[0];
        let now = (&genesis, genesis.cutoff_ms(NOW) - left_ms);
        screen.judge((&genesis, last_open), now, &bundles[0], is_genuine)
    }

    fn judge(screen: &mut Screen, last_open: Option<Epoch>, claim: Claim, signer: u8) -> Verdict {
        let signed = sign_bundles(&[claim], &genesis(), &key(signer));
        judge_sent(screen, last_open, &signed, 1000)
    }

    fn new(carrier: Epoch, is_late: bool, is_past_first_few: bool) -> Verdict {
        Verdict::New(New {
            carrier,
            is_late,
            is_past_first_few,
        })
    }

    #[test]
    fn a_bad_signature_is_refused_only_while_no_unknown_registry_could_take_it() {
        let verdict =
            |last_open, epoch| judge(&mut Screen::default(), last_open, claim(epoch, 0), 9);
        assert_eq!(verdict(Some(NOW), NOW), Verdict::Forged);
        assert_eq!(verdict(None, NOW), Verdict::Doubtful);
        assert_eq!(verdict(Some(NOW), NOW.next()), Verdict::Doubtful);
        assert_eq!(verdict(Some(NOW.minus(1)), NOW.minus(1)), Verdict::Doubtful);
    }

    #[test]
    fn a_key_has_only_its_allowance_of_new_claims_and_a_forger_spends_none_of_it() {
        let (genesis, screen) = (genesis(), &mut Screen::default());
        let allowance = (genesis.registry()).allowance(SubmitterId(0), genesis.limits());
        for number in 0..allowance {
            let mut verdict = |signer| judge(screen, Some(NOW), claim(NOW, number), signer);
            assert_eq!(verdict(9), Verdict::Forged);
            assert_eq!(verdict(0), new(NOW, false, number >= FIRST_FEW));
            assert_eq!(verdict(0), Verdict::Doubtful);
        }
        let extra = claim(NOW, allowance);
        assert_eq!(judge(screen, Some(NOW), extra, 0), Verdict::Doubtful);
        assert!(!screen.sightings.has(&extra));
    }

    #[test]
    fn a_genuine_claim_is_new_once_in_any_epoch_that_the_validator_takes() {
        let (oldest, screen) = (
            NOW.minus(genesis().limits().late_window),
            &mut Screen::default(),
        );
        let mut verdict = |epoch| judge(screen, Some(NOW.next()), claim(epoch, 0), 0);
        assert_eq!(verdict(oldest.minus(1)), Verdict::Doubtful);
        assert_eq!(verdict(oldest), new(NOW, true, false));
        assert_eq!(verdict(NOW.next()), new(NOW.next(), false, false));
        assert_eq!([oldest, NOW.next()].map(verdict), [Verdict::Doubtful; 2]);

        let early = sign_bundles(&[claim(NOW.next(), 1)], &genesis(), &key(0));
        assert_eq!(judge_sent(screen, None, &early, 2501), Verdict::Doubtful);
    }

    #[test]
    fn a_stray_item_that_copies_a_lone_votes_signature_does_not_make_it_a_forgery() {
        let lone = sign_bundles(&[claim(NOW, 0)], &genesis(), &key(0))[0];
        let stray = Submission {
            claim: claim(NOW, 1),
            ..lone
        };
        let verdict = judge_sent(&mut Screen::default(), Some(NOW), &[lone, stray], 1000);
        assert_eq!(verdict, Verdict::Doubtful);
    }
}
