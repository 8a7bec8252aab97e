//! Random liars and faults, in a mesh whose agreements are so slow that it opens more than `window` epochs.

use tidemark_protocol::Mark;
use tidemark_sim::scenario::{Blow, Choke, EPOCH_MS, Harm};
use tidemark_sim::{Scenario, all_cores, sweep};

/// A seed's usual storm, on links that have been slow for twelve epochs and stay so until it ends.
fn in_a_slow_spell(seed: u64) -> Scenario {
    let mut scenario = Scenario::draw(Scenario::usual_size(seed), seed);
    let put_off = |at: &mut u64| *at = at.saturating_add(12 * EPOCH_MS);
    for Blow { span, .. } in &mut scenario.blows {
        put_off(&mut span.start);
        put_off(&mut span.end);
    }
    (scenario.terms.iter_mut().skip(1)).for_each(|it| put_off(&mut it.at));
    put_off(&mut scenario.calm_at);
    let slow = Choke {
        from: scenario.everyone(),
        to: scenario.everyone(),
        channel: None,
        delay_ms: Some(EPOCH_MS / 3 + seed % 5 * EPOCH_MS / 10),
    };
    scenario.blows.push(Blow {
        span: EPOCH_MS / 2..scenario.calm_at,
        harm: Harm::Choke(slow),
    });
    scenario
}

#[test]
fn liars_and_faults_break_no_rule_while_more_epochs_are_open() {
    let sweep = sweep(0..200, all_cores(), 20, in_a_slow_spell);
    assert!(sweep.failures.is_empty(), "\n{sweep}");
    println!("{sweep}");
    assert!(sweep.marks.get(&Mark::Widened) > Some(&100), "\n{sweep}");
}
