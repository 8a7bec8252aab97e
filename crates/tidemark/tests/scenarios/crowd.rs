//! Lone clients with TLS, against validators whose uplinks are limited.

use crate::harness::Scenario;

#[test]
fn what_validators_say_they_sent_to_a_crowd_is_about_what_passed_their_uplinks() {
    let mut scenario = Scenario::calm("crowd", 4);
    scenario.spec.await_outcomes = true;
    let run = scenario.run_bundled(&["--tls", "--spread", "--uplink-mbit=200"]);
    run.assert_all_but_a_thousandth_receipted();
    assert_eq!(run.figure("/outcomes_missed"), 0.0);
    assert!((1.0..=7.0).contains(&run.figure("/connections_per_client")));
    assert!(run.figure("/checks_per_submission") >= 3.0);
    // Each of six peers gets the client's signature, and its receipt has five more.
    assert!(run.figure("/egress_bytes_per_client") > 11.0 * 64.0);
    run.assert_egress_is_what_passed_the_uplinks();
}
