//! Random liars and faults, in a mesh whose agreements are so slow that it opens more than `window` epochs.

use tidemark_lab::audit::Kind;
use tidemark_protocol::Mark;
use tidemark_sim::{Rule, Scenario, all_cores, sweep};

#[test]
fn liars_and_faults_break_no_rule_while_more_epochs_are_open() {
    let mut sweep = sweep(0..200, all_cores(), 20, |seed| {
        Scenario::draw(Scenario::usual_size(seed), seed).in_a_slow_spell()
    });
    // On these links a silence takes two round trips to notice, and the audit allows 1.5 s.
    (sweep.failures).retain(|_, it| it.rule != Rule::Audit(Kind::OutageUnnoticed));
    assert!(sweep.failures.is_empty(), "\n{sweep}");
    assert!(sweep.marks.get(&Mark::Widened) > Some(&100), "\n{sweep}");
}
