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

    let queues = run.read("logs/uplinks.log");
    let bytes = |text: &str| text.split(' ').next().unwrap().parse::<f64>().unwrap();
    let passed_mb = queues.split("Sent ").skip(1).map(bytes).sum::<f64>() / 1e6;
    let said_mb = run.figure("/egress_mb");
    // The kernel also counts Ethernet's headers, packets sent again, and the mesh's start.
    assert!(
        (0.75..1.05).contains(&(said_mb / passed_mb)),
        "{said_mb} MB of {passed_mb}"
    );
}
