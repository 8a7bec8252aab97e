//! The benchmark's options for waves: fleets of clients, and faults at a crest.

use tidemark_lab::workload::Action;

use crate::harness::{Scenario, WORLD};

#[test]
fn fleets_get_their_receipts_while_two_validators_are_down_from_one_crest_to_another() {
    let options = "--fleets 0.75 --spread --limit submitter_quota=48 \
                   --faulty 2:crashed --faulty-validators 0,1 --at-crest 1 --back-at-crest 3";
    // Clients ask their nearest validators. Without distances, those might not include the two.
    let options = Vec::from_iter(options.split(' ').chain(["--rtt", WORLD]));
    let run = Scenario::calm("crests", 5).run(&options);
    run.assert_all_but_a_thousandth_receipted();

    let (genesis, sends) = (&run.record.genesis, &run.record.sends);
    assert_eq!(genesis.limits().submitter_quota, 48);
    let faults = run.record.conditions.faults.iter();
    let faults = Vec::from_iter(faults.map(|fault| &fault.action));
    assert!(matches!(
        faults[..],
        [Action::Kill { .. }, Action::Restart { .. }]
    ));
    // The trace has 39% of the clients next to validator 0, and a fair share is 14%.
    let at_the_busiest = sends.iter().filter(|sent| sent.first.0 == 0).count();
    assert!(10 * at_the_busiest < 3 * sends.len());
    assert!(run.figure("/asks_per_request") > 1.0);
    assert!(run.figure("/worst_on_time_share") > 0.99);
    assert!(run.figure("/all_clients/receipt_ms/max") >= run.figure("/others/receipt_ms/max"));
}
