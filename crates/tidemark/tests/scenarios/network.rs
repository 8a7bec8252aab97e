//! Distance, partitions and links so slow that agreements overlap.

use std::time::{Duration, Instant};

use tidemark_lab::workload::{DEFAULT_SEED, submitter_key};
use tidemark_types::api::{SubmitReply, SubmitRequest};
use tidemark_types::{Epoch, ProjectId, RefusalCode};

use crate::harness::{EPOCH_MS, Scenario, WORLD, clear_away};

#[test]
fn a_sound_mesh_around_the_world_is_quiet_and_sends_each_submission_once_to_each_validator() {
    let run = Scenario::calm("world", 5).run(&["--rtt", WORLD]);
    run.assert_all_but_a_thousandth_receipted();
    assert!((5.9..7.0).contains(&run.figure("/deliveries_per_submission")));
    // No validator is nearer than 150 ms to a quorum, so anything faster missed the links.
    assert!(run.figure("/receipt_ms/p50") > 140.0);
    assert!(run.figure("/validator_cores") > 0.0 && run.figure("/validator_rss_mb") > 0.0);
    assert!(run.report["resume_ms"].is_null());
    assert!(run.read("plots/lag.svg").contains("<polyline"));
    for validator in 0..7 {
        let log = run.read(&format!("logs/validator-{validator}.log"));
        assert!(!log.contains("WARN") && !log.contains("ERROR"), "{log}");
    }
}

#[test]
fn submitters_with_connections_of_their_own_all_get_verified_outcomes_soon_after_the_cutoff() {
    let mut scenario = Scenario::calm("outcomes", 2);
    // Just enough of them for the load to need a second process.
    (scenario.spec.submitters, scenario.spec.epoch_ms) = (1_300, 12_000);
    scenario.spec.await_outcomes = true;
    let run = scenario.run(&["--rtt", WORLD]);
    run.assert_all_but_a_thousandth_receipted();
    assert!(run.record.outcome_waits.len() >= 2 * 1_300);
    assert_eq!(run.figure("/outcomes_missed"), 0.0);
    assert!((140.0..3_000.0).contains(&run.figure("/outcome_ms/p50")));
    assert!(run.figure("/outcome_ms/max") < 12_000.0);
}

#[test]
fn a_cut_off_minority_stops_nobody_and_catches_up() {
    let run = Scenario::scripted("minority-cut-off", 9).run(&[]);
    run.assert_all_but_a_thousandth_receipted();
    run.assert_whole_history_at(&[0, 1, 2, 3, 4, 5, 6]);
}

#[test]
fn a_mesh_split_in_two_pauses_then_resumes_with_gaps_for_what_it_missed() {
    let run = Scenario::scripted("quorum-lost", 12).run(&[]);
    assert!(run.figure("/refusals/no_quorum") > 0.0);
    assert!(run.gaps() > 0);
    run.assert_resumed_within_two_epochs();
}

#[tokio::test]
async fn a_client_that_asks_just_as_the_quorum_is_lost_is_refused_within_two_seconds() {
    let mesh = Scenario::calm("refused", 1).start(Epoch(1)).await;
    let client = mesh.client().unwrap();
    let submitter = client
        .submitter(submitter_key(DEFAULT_SEED, 0))
        .await
        .unwrap();
    let http = reqwest::Client::builder().no_proxy().build().unwrap();

    mesh.links
        .as_ref()
        .unwrap()
        .change(|now| now.sides = vec![vec![0, 1, 2, 3]]);
    let cut = Instant::now();
    let ask = async |url: &String| {
        let submission = submitter.sign_another(
            ProjectId(0),
            client.current_epoch(),
            client.genesis().hash(),
        );
        let request = SubmitRequest {
            submissions: vec![submission],
            sole: true,
        };
        let post = http
            .post(format!("{url}/v1/submissions"))
            .header("content-type", "application/json");
        let reply = post
            .body(serde_json::to_vec(&request).unwrap())
            .send()
            .await
            .unwrap();
        let reply: SubmitReply = serde_json::from_slice(&reply.bytes().await.unwrap()).unwrap();
        reply
            .into_answers(&request.submissions)
            .unwrap()
            .remove(0)
            .unwrap_err()
            .refusal()
            .map(|refusal| refusal.code)
    };
    let refusals = futures_util::future::join_all(mesh.directory.validators.iter().map(ask)).await;
    assert!(
        cut.elapsed() < Duration::from_secs(2),
        "refused after {:?}",
        cut.elapsed()
    );
    assert_eq!(refusals, [Some(RefusalCode::NoQuorum); 7]);
    clear_away(mesh);
}

/// Fifteen seconds against epochs of twelve, at a third of the length. An agreement is five steps.
#[test]
fn lag_and_memory_stay_level_for_fifty_agreements_that_each_outlast_an_epoch() {
    let run = Scenario::calm("stretched", 50).run(&["--stretch-ms", "1000"]);
    let halves = |series: Vec<f64>| {
        let mean = |part: &[f64]| part.iter().sum::<f64>() / part.len() as f64;
        // Deduplication's window and the write-ahead log fill up over the first ten.
        (mean(&series[10..30]), mean(&series[30..]))
    };
    let (early, late) = halves(run.series("lag_by_epoch", "lag_ms"));
    assert!(
        early >= 1.2 * EPOCH_MS as f64,
        "agreements took only {early} ms"
    );
    assert!(late <= 1.1 * early, "lag grew from {early} ms to {late} ms");
    let (early, late) = halves(run.series("usage_by_epoch", "rss_mb"));
    assert!(
        late <= 1.1 * early,
        "memory grew from {early} MB to {late} MB"
    );
    assert_eq!(run.gaps(), 0);
    run.assert_all_but_a_thousandth_receipted();
}
