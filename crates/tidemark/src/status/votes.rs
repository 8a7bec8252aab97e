//! What became of the latest votes. Every validator can be ready while none of them counts.

use tidemark_types::api::EpochSummary;

/// How many of the latest batches are summed up.
const BATCHES: usize = 5;

/// Sums up the latest batches, given each validator's account of them. It goes by the newest account
/// that over `faults` validators give, since liars can say anything.
pub fn summary(accounts: &[&[EpochSummary]], faults: usize) -> Vec<String> {
    let figures = |it: &EpochSummary| (it.epoch, it.entries, it.results, it.totals, it.troubled);
    let is_vouched_for = |batch: &&EpochSummary| {
        let agrees =
            |account: &&&[EpochSummary]| account.iter().any(|it| figures(it) == figures(batch));
        accounts.iter().filter(agrees).count() > faults
    };
    let latest = accounts
        .iter()
        .flat_map(|it| it.iter().rev().take(2 * BATCHES));
    let mut batches = Vec::from_iter(latest.filter(is_vouched_for));
    batches.sort_by_key(|it| std::cmp::Reverse(it.epoch));
    batches.dedup_by_key(|it| it.epoch);
    batches.truncate(BATCHES);
    let (Some(last), Some(first)) = (batches.first(), batches.last()) else {
        return Vec::new();
    };

    let sum =
        |of: fn(&EpochSummary) -> u32| batches.iter().map(|it| u64::from(of(it))).sum::<u64>();
    let (entries, late) = (sum(|it| it.entries), sum(|it| it.totals.late));
    let (results, split) = (sum(|it| it.results), sum(|it| it.totals.no_consensus));
    let mut lines = vec![format!(
        "Epochs {} to {} listed {entries} votes, {late} of them late, and gave {results} results, {split} of them no-consensus.",
        first.epoch, last.epoch
    )];
    if let troubled @ 1.. = sum(|it| (it.troubled && it.totals.no_consensus > 0).into()) {
        lines.push(format!(
            "WARNING: {troubled} of those epochs may have lost votes, so some of the no-consensus results may be \
             withheld. See TidemarkEpochsTroubled in docs/operators.md."
        ));
    }
    if 10 * late > entries {
        lines.push(
            "WARNING: over a tenth of the votes were late, and did not count. See TidemarkVotesLate \
             in docs/operators.md."
                .into(),
        );
    }
    lines
}

#[cfg(test)]
mod tests {
    use tidemark_types::{Epoch, Hash, Totals, ValidatorSet};

    use super::*;

    fn account(epochs: std::ops::Range<u64>, late: u32) -> Vec<EpochSummary> {
        let batch = |epoch| EpochSummary {
            epoch: Epoch(epoch),
            hash: Hash([0; 32]),
            entries: 100,
            results: 7,
            totals: Totals {
                late,
                ..Totals::default()
            },
            troubled: false,
            digests: ValidatorSet::EMPTY,
            lag_ms: None,
        };
        epochs.map(batch).collect()
    }

    #[test]
    fn troubled_epochs_are_warned_of_unless_only_a_liar_names_them() {
        let (calm, mut troubled) = (account(0..5, 0), account(0..5, 0));
        troubled[3].troubled = true;
        assert_eq!(
            summary(&[&troubled, &troubled], 1).len(),
            1,
            "it withheld nothing"
        );
        troubled[3].totals.no_consensus = 1;
        let said = summary(&[&calm, &troubled, &troubled], 1);
        assert!(said[1].starts_with("WARNING: 1 of those epochs may have lost votes"));
        assert_eq!(summary(&[&troubled, &calm, &calm], 1).len(), 1);
    }

    #[test]
    fn late_votes_are_warned_of_whatever_a_liar_says() {
        for (late, lie, lines) in [(11, 0, 2), (10, 100, 1)] {
            let (ahead, behind) = (account(0..21, late), account(0..20, late));
            let said = summary(&[&account(0..25, lie), &ahead, &behind], 1);
            let expected = format!(
                "Epochs 15 to 19 listed 500 votes, {} of them late",
                5 * late
            );
            assert!(said[0].starts_with(&expected), "{said:?}");
            assert_eq!(said.len(), lines);
        }
    }
}
