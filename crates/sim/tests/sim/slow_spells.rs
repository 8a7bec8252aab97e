//! Random liars and faults, in a mesh whose agreements are so slow that it opens more than `window` epochs.

use tidemark_lab::audit::Kind;
use tidemark_protocol::Mark;
use tidemark_sim::{Rule, Scenario, all_cores, sweep};

/// The seeds that show journal/bugs/counting/short-outage-on-slow-links-passes-for-calm.md.
const UNNOTICED: [u64; 2] = [76, 161];

fn slow(seed: u64) -> Scenario {
    Scenario::draw(Scenario::usual_size(seed), seed).in_a_slow_spell()
}

#[test]
fn liars_and_faults_break_no_rule_while_more_epochs_are_open() {
    let mut sweep = sweep(0..200, all_cores(), 20, slow);
    sweep.failures.retain(|(seed, _), it| {
        !UNNOTICED.contains(seed) || it.rule != Rule::Audit(Kind::OutageUnnoticed)
    });
    assert!(sweep.failures.is_empty(), "\n{sweep}");
    assert!(sweep.marks.get(&Mark::Widened) > Some(&100), "\n{sweep}");
}

// Open bug: journal/bugs/counting/short-outage-on-slow-links-passes-for-calm.md
#[test]
#[should_panic(expected = "passes for calm")]
fn an_outage_of_a_few_seconds_troubles_its_epoch_on_slow_links_too() {
    let sweep = sweep(0..2, 2, 2, |place| slow(UNNOTICED[place as usize]));
    assert!(sweep.failures.is_empty(), "\n{sweep}");
}
