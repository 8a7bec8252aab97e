//! The decisions on which a retired key's attestations depend. Once its shares are erased, nobody
//! can make them again, so they last only by being copied.
//!
//! A share is erased only when a quorum of the newest committee serves them, and so f + 1 honest members
//! do. If one of those loses its disk, f are left. It is `ready` again only when a quorum of the others
//! has answered it, and any such quorum includes one of those f.

use tidemark_types::api::HistoryStatus;
use tidemark_types::{Committee, Epoch};

/// What the newest committee holds of all that we do from before its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Succession {
    /// Too few hold it. We keep our share, and a leaver must keep running.
    Unsafe,
    /// Enough of them hold it.
    Safe,
    /// Every member has all that it wants, but too few want our oldest entries.
    EntriesUnwanted,
}

/// The first epoch whose batch a member keeps whole for as long as we would, with this `keep_epochs`. One
/// that keeps fewer epochs keeps none for so long, although it may have deleted nothing yet.
pub fn lastingly_kept_from(theirs: &HistoryStatus, keep_epochs: Option<u64>) -> Epoch {
    match theirs.keep_epochs.unwrap_or(u64::MAX) >= keep_epochs.unwrap_or(u64::MAX) {
        true => theirs.kept_from,
        false => Epoch(u64::MAX),
    }
}

/// `holders` has [that epoch](lastingly_kept_from) for each member that serves our attestations and has
/// a complete history. `ours` is the first that we keep whole, if that is before the newest key.
pub fn succession(committee: Committee, holders: &[Epoch], ours: Option<Epoch>) -> Succession {
    let keeps_ours = |from: &&Epoch| ours.is_none_or(|ours| **from <= ours);
    if holders.len() < committee.quorum() {
        Succession::Unsafe
    } else if holders.iter().filter(keeps_ours).count() > committee.faults() {
        Succession::Safe
    } else if holders.len() == committee.size() {
        Succession::EntriesUnwanted
    } else {
        // Those who keep the most take the longest to fetch it.
        Succession::Unsafe
    }
}

/// Whether so many answers without an attestation show that it is not to be had. They are from members
/// other than us, of which there are `others`, and we know the URLs of `known`.
///
/// A validator that knows too few URLs can never be sure, and does not wait.
pub fn has_asked_enough(committee: Committee, others: usize, known: usize, answers: usize) -> bool {
    let needed = committee.quorum().min(others);
    answers >= needed || known < needed
}

/// The further condition for an attestation from before a rescue. That follows the loss of over f disks,
/// so a quorum may lack what one silent member has.
///
/// `complete` of those who answered had a complete history already. If they are a quorum, f + 1 are honest,
/// and at most f of those were left out when the shares were erased. So one of them would still have the
/// attestation, or has lost its disk and has since found it to be lost.
pub fn is_lost_in_a_rescue(committee: Committee, silent: usize, complete: usize) -> bool {
    silent == 0 || complete >= committee.quorum()
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn committee(size: usize) -> Committee {
        Committee::new(size).unwrap()
    }

    /// The first f members say that they hold everything, and give nothing. Each round hears a random
    /// set. One disk is replaced at a time, as soon as the last one is ready.
    #[test]
    fn no_schedule_of_copies_silences_and_new_disks_loses_what_the_leavers_held() {
        let mut replacements = 0;
        for seed in 0..2000 {
            let mut rng = StdRng::seed_from_u64(seed);
            let all = committee([4, 5, 7, 25][seed as usize % 4]);
            let (size, faults) = (all.size(), all.faults());
            let (mut holds, mut have_left, mut refilling) = (vec![false; size], false, None);
            for _ in 0..200 {
                let heard = Vec::from_iter((0..size).filter(|_| rng.random_bool(0.8)));
                let honest = rng.random_range(faults..size);
                if !have_left {
                    holds[honest] = true;
                    let holders = heard.iter().filter(|it| **it < faults || holds[**it]);
                    let holders = Vec::from_iter(holders.map(|_| Epoch(0)));
                    have_left = succession(all, &holders, Some(Epoch(0))) != Succession::Unsafe;
                } else if let Some(us) = refilling {
                    let answers = heard.iter().filter(|it| **it != us).count();
                    holds[us] = heard.iter().any(|it| holds[*it]);
                    if holds[us] || has_asked_enough(all, size - 1, size - 1, answers) {
                        refilling = None;
                    }
                } else {
                    let holders = holds.iter().filter(|it| **it).count();
                    assert!(holders > faults, "seed {seed}: {holds:?}");
                    (holds[honest], refilling) = (false, Some(honest));
                    replacements += 1;
                }
            }
        }
        assert!(replacements > 2000);
    }

    /// An open bug: see journal/bugs/handovers/absentee-blocks-the-erasure.md.
    #[test]
    #[should_panic(expected = "the share is kept")]
    fn a_member_that_pretends_to_be_fetching_keeps_no_share_alive() {
        let verdict = succession(committee(4), &[Epoch(9); 3], Some(Epoch(0)));
        assert_ne!(verdict, Succession::Unsafe, "the share is kept");
    }

    #[test]
    fn members_that_will_delete_our_batches_do_not_take_them_over() {
        let judge = |theirs: [Option<u64>; 4], ours| {
            let young = |keep_epochs| HistoryStatus {
                keep_epochs,
                ..HistoryStatus::default()
            };
            let holders = theirs.map(|it| lastingly_kept_from(&young(it), ours));
            succession(committee(4), &holders, Some(Epoch(0)))
        };
        let (all, some) = (None, Some(64));
        assert_eq!(judge([some; 4], all), Succession::EntriesUnwanted);
        assert_eq!(judge([some; 4], Some(65)), Succession::EntriesUnwanted);
        assert_eq!(judge([some; 4], some), Succession::Safe);
        assert_eq!(judge([all, all, some, some], all), Succession::Safe);
    }

    #[test]
    fn a_quorum_that_keeps_less_does_not_speak_for_those_who_are_still_fetching() {
        let judge = |holders: &[u64], ours: Option<u64>| {
            let holders = Vec::from_iter(holders.iter().copied().map(Epoch));
            succession(committee(4), &holders, ours.map(Epoch))
        };
        assert_eq!(judge(&[0, 9, 9], Some(0)), Succession::Unsafe);
        assert_eq!(judge(&[0, 0, 9], Some(0)), Succession::Safe);
        assert_eq!(judge(&[9, 9, 9], None), Succession::Safe);
        assert_eq!(judge(&[0, 9, 9, 9], Some(0)), Succession::EntriesUnwanted);
    }
}
