//! Operators are shown that votes are late, although every validator is ready.

use tidemark_client::unix_ms;
use tidemark_types::Epoch;
use tidemark_types::files::read_genesis;

use crate::desk::eventually;
use crate::network::{Network, get};

#[test]
fn a_late_vote_shows_in_the_metrics_and_in_the_status() {
    let network = Network::founded();
    let (desk, _servers) = (&network.outsider, network.start());
    let genesis = read_genesis(&desk.folder.join("genesis.json")).unwrap();
    let now = || genesis.epoch_at(unix_ms());
    eventually("two epochs have ended", || now() >= Epoch(2));
    let ended = now().minus(2);
    desk.run(&format!(
        "submit --epoch {ended} --key 0.key --project 0 --file mesh.json --wait"
    ));

    eventually("the status warns", || {
        let status = desk.run("status");
        status.contains("listed 1 votes, 1 of them late")
            && status.contains("WARNING: over a tenth")
    });
    eventually("the metrics count it", || {
        let metrics = get(network.ports.api(0), "/metrics").unwrap();
        ["late_entries_total 1", "results_total 0"]
            .iter()
            .all(|it| metrics.contains(&format!("\ntidemark_{it}\n")))
            && !metrics.contains("\ntidemark_batches_without_results_total 0\n")
    });
}
