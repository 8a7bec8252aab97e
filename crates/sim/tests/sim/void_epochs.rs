//! What an outage does to the epochs that it swallows.

use tidemark_lab::audit::Kind;
use tidemark_protocol::Mark;
use tidemark_sim::liar::Attack;
use tidemark_sim::scenario::{Aftermath, Blow, Harm, Role};
use tidemark_sim::{EPOCH_MS, Rule, Scenario, all_cores, sweep};
use tidemark_types::ValidatorSet;

/// Two of four validators are away for six epochs, and the last has this role.
fn outage(seed: u64, role: Role) -> Scenario {
    let (from, two) = (2 * EPOCH_MS + seed * 331 % EPOCH_MS, ValidatorSet(0b0011));
    let span = from..from + 6 * EPOCH_MS;
    let harm = match seed % 2 {
        0 => Harm::Crash(two, Aftermath::Intact),
        _ => Harm::Partition(two),
    };
    let mut scenario = Scenario::quiet(4, seed, span.end);
    (scenario.blows, scenario.roles[3]) = (vec![Blow { span, harm }], role);
    scenario
}

fn backdater() -> Role {
    Role::Liar(vec![Attack::Backdate])
}

#[test]
fn a_liar_that_backdates_votes_decides_no_epoch_of_an_outage_and_voids_no_other() {
    let sweep = sweep(0..40, all_cores(), 1, |seed| outage(seed, backdater()));
    assert!(sweep.failures.is_empty(), "\n{sweep}");
    assert!(sweep.marks.contains_key(&Mark::EpochTroubled));
}

/// Every machine fails just before epoch 1, for which some votes came early. Those that lose their
/// disks fetch these votes, and must not conclude that they attended the epoch.
#[test]
fn a_rescue_gives_no_result_to_an_epoch_that_began_after_the_disaster() {
    let sweep = sweep(0..20, all_cores(), 1, |seed| {
        let (lost, absent) = (ValidatorSet(0b1110), ValidatorSet::EMPTY);
        let (span, harm) = (EPOCH_MS - 5..6 * EPOCH_MS, Harm::Rescue { lost, absent });
        let mut scenario = Scenario::quiet(4, seed, span.end + 1);
        (scenario.traffic.errands, scenario.traffic.untimely) = (20, 50);
        scenario.blows = vec![Blow { span, harm }];
        scenario
    });
    assert!(sweep.failures.is_empty(), "\n{sweep}");
    assert_eq!(sweep.rescues.all, 20);
}

/// The release before must be able to take over at any moment, and would count the liar's votes.
#[test]
fn validators_whose_upgrade_can_be_taken_back_void_no_epoch() {
    let mut scenario = outage(0, backdater());
    scenario.tuning.is_on_trial = true;
    let outcome = scenario.run();
    assert_eq!(outcome.marks.get(&Mark::EpochTroubled), None);
    let mut rules = Vec::from_iter(outcome.failures.iter().map(|it| it.rule));
    rules.dedup();
    assert_eq!(rules, [Rule::Audit(Kind::ResultWithoutQuorum)]);
}
