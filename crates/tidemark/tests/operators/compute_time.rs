//! A network can give its snapshotters time to compute, wherever its blocks fall in an epoch.

use std::fs::File;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde_json::Value;
use tidemark_client::unix_ms;
use tidemark_types::files::read_genesis;
use tidemark_types::{Epoch, Genesis, Hash};

use crate::desk::error_of;
use crate::network::Network;

fn founded(compute_time: &str) -> (Network, Genesis) {
    let flags = format!(" --compute-time {compute_time}");
    let network = Network::founded_with(SystemTime::now(), &flags);
    let genesis = read_genesis(&network.outsider.folder.join("genesis.json")).unwrap();
    (network, genesis)
}

fn date(ms: u64) -> String {
    humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(ms)).to_string()
}

#[test]
fn a_block_belongs_to_the_epoch_in_which_its_time_to_compute_runs_out() {
    let (network, genesis) = founded("45s");
    let desk = &network.outsider;
    assert!(desk.run("genesis").contains("at least 45s from a block"));
    let sign = "submit --sign-only --key 0.key --project 0 --file mesh.json --block-time";
    let first_ms = |epoch| genesis.start_ms(Epoch(epoch)) - 45_000;
    for (ms, epoch) in [(first_ms(0), 0), (first_ms(30) - 1, 29), (first_ms(30), 30)] {
        let signed = desk.json(&format!("{sign} {}", date(ms)));
        assert_eq!(signed["claim"]["epoch"], epoch);
    }
    let too_old = date(first_ms(0) - 1);
    desk.refuses(&format!("{sign} {too_old}"), "so no epoch has it");
}

#[test]
fn founders_are_told_if_they_give_no_time_and_may_not_give_hours() {
    let network = Network::founded();
    let desk = &network.operators[0];
    assert!(desk.run("genesis").contains("no time to compute"));
    for time in ["11m", "100years"] {
        let finish = format!("{} --compute-time {time}", network.finish);
        desk.refuses(&finish, "at most 10 minutes");
    }
}

#[test]
fn no_network_is_founded_without_stating_its_time() {
    let network = Network::introduced();
    let propose = network.finish.replace(
        "finish",
        "propose ash.enrolment --anchor http://127.0.0.1:1",
    );
    for line in [&network.finish, &propose] {
        let mut command = network.operators[0].command(line);
        let output = command
            .env_remove("TIDEMARK_COMPUTE_TIME")
            .output()
            .unwrap();
        let error = String::from_utf8(output.stderr).unwrap();
        assert!(error.contains("not provided:\n  --compute-time"), "{error}");
    }
}

/// The time is longer than a client's patience, so a vote that was sent at once would be given up.
#[test]
fn a_quick_fleet_and_a_slow_command_back_one_result_for_a_block_at_an_epochs_end() {
    let (network, genesis) = founded("25s");
    let (desk, _servers) = (&network.outsider, network.start());
    let block_ms = genesis
        .start_ms(genesis.epoch_at(unix_ms()))
        .max(genesis.cutoff_ms(Epoch(0)))
        - 1;
    let (block, hash) = (date(block_ms), Hash::of(b"snapshot"));
    let vote = |key| {
        format!("submit --key {key}.key --project 0 --hash {hash} --block-time {block} --json")
    };
    desk.write("votes", format!("{block} 0 0 {hash}\n"));
    let mut fleet = desk.command("submit --keys . --wait --json");
    fleet.stdin(File::open(desk.folder.join("votes")).unwrap());

    let said = std::thread::scope(|scope| {
        let fleet = scope.spawn(move || fleet.output().unwrap());
        scope.spawn(|| desk.run(&vote(1)));
        std::thread::sleep(Duration::from_secs(15));
        desk.run(&vote(2));
        String::from_utf8(fleet.join().unwrap().stdout).unwrap()
    });
    let last: Value = serde_json::from_str(said.lines().last().unwrap()).unwrap();
    assert_eq!(last["fate"], "backed", "{said}");

    let epoch = genesis.epoch_at(block_ms + 25_000);
    let result = desk.run(&format!("batch {epoch} --project 0"));
    assert!(result.contains("3 of 3"), "{result}");
    let from = date(genesis.start_ms(epoch) - 25_000);
    assert!(
        result.contains(&format!("for blocks from {from}")),
        "{result}"
    );
}

#[test]
fn the_time_to_compute_cannot_be_amended() {
    let (network, _) = founded("45s");
    let _servers = network.start();
    let desk = &network.outsider;
    let error = error_of(&mut desk.command("amend draft change.json --limit compute_ms=1000"));
    assert!(error.contains("compute_ms can never change"), "{error}");
    assert!(!desk.folder.join("change.json").exists());
}
