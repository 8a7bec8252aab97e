//! `tidemark submit` votes in its block's epoch, once, and only if it can keep what it must.

use std::fs::File;
use std::process::{Command, Output};
use std::time::{Duration, SystemTime};

use tidemark_types::files::read_genesis;
use tidemark_types::{Epoch, Hash};

use crate::desk::{Desk, error_of, eventually};
use crate::network::Network;

#[test]
fn a_hash_is_signed_for_the_epoch_of_its_block() {
    let network = Network::founded();
    let desk = &network.outsider;
    let genesis = read_genesis(&desk.folder.join("genesis.json")).unwrap();
    let sign = "submit --sign-only --key 0.key --project 0 --file mesh.json --block-time";
    let ms = genesis.start_ms(Epoch(1000));
    let decimal = |ms: u64| format!("{}.{:03}", ms / 1000, ms % 1000);
    let date = humantime::format_rfc3339(SystemTime::UNIX_EPOCH + Duration::from_millis(ms));
    let second = ms.div_ceil(1000);
    for (time, epoch) in [
        (decimal(ms - 1), 999),
        (decimal(ms), 1000),
        (date.to_string(), 1000),
        (format!("{second}"), genesis.epoch_at(second * 1000).0),
        (format!("{second:#x}"), genesis.epoch_at(second * 1000).0),
    ] {
        let signed = desk.json(&format!("{sign} {time}"));
        assert_eq!(signed["claim"]["epoch"], epoch, "{time}");
    }
    desk.refuses(&format!("{sign} {ms}"), "check its unit");
    desk.refuses(&format!("{sign} 21000000"), "before the network began");
    desk.refuses(&format!("{sign} 21000000"), "not the block's number");
    let just_before = decimal(genesis.start_ms(Epoch(0)) - 1);
    desk.refuses(&format!("{sign} {just_before}"), "so no epoch has it");
}

#[test]
fn a_later_run_signs_no_second_hash_unless_that_is_allowed() {
    let network = Network::founded();
    let desk = &network.outsider;
    let sign = "submit --sign-only --key 0.key --project 0";
    let first = desk.json(&format!("{sign} --file mesh.json --block-time NOW"));
    let again = format!("{sign} --epoch {}", first["claim"]["epoch"]);
    desk.refuses(&format!("{again} --file genesis.json"), "would cancel both");
    assert_ne!(
        desk.json(&format!("{again} --file genesis.json --allow-second-hash")),
        first
    );
    assert_eq!(desk.json(&format!("{again} --file mesh.json")), first);
}

#[test]
fn a_hash_that_cannot_be_recorded_is_not_signed() {
    let network = Network::founded();
    let desk = &network.outsider;
    let alone = "submit --sign-only --key 0.key --project 0 --file mesh.json --epoch 7";
    for line in [alone, "submit --keys ."] {
        let mut sign = desk.command(line);
        sign.env("XDG_DATA_HOME", desk.folder.join("mesh.json"));
        assert!(error_of(&mut sign).contains("XDG_DATA_HOME"));
    }
}

/// Two snapshotters hash one block, and the second takes until the next epoch.
#[test]
fn a_slow_run_votes_in_its_blocks_epoch_and_signs_nothing_if_it_is_not_told_the_time() {
    let network = Network::founded_for(SystemTime::now());
    let desk = &network.outsider;
    let genesis = read_genesis(&desk.folder.join("genesis.json")).unwrap();
    let sign = "submit --sign-only --key 0.key --project 0 --file";
    let block_time = humantime::format_rfc3339(SystemTime::now());
    let told = format!("{sign} mesh.json --block-time {block_time}");
    let epoch = || Epoch(desk.json(&told)["claim"]["epoch"].as_u64().unwrap());
    let quick = epoch();
    eventually("the next epoch", || {
        genesis.epoch_at(tidemark_client::unix_ms()) > quick
    });
    assert_eq!(epoch(), quick, "the slow run's vote has moved");
    desk.refuses(&format!("{sign} mesh.json"), "--block-time");
    // The next block's hash is not barred.
    desk.run(&format!("{sign} genesis.json --block-time NOW"));
}

/// Runs a fleet with the desk's keys on these lines, and with its record in the folder `home`.
fn fleet(desk: &Desk, home: &str, lines: &str) -> Output {
    desk.write("lines.txt", lines);
    let mut fleet = desk.command("submit --keys .");
    fleet.env("XDG_DATA_HOME", desk.folder.join(home));
    fleet.stdin(File::open(desk.folder.join("lines.txt")).unwrap());
    fleet.output().unwrap()
}

#[test]
fn a_fleet_and_a_single_vote_never_cancel_each_other() {
    let network = Network::founded();
    let (desk, _processes) = (&network.outsider, network.start());
    let time = humantime::format_rfc3339(SystemTime::now());
    let line = |project| format!("{time} 0 {project} {}", Hash::ZERO);
    let alone = |home, project| {
        let sign = "submit --sign-only --key 0.key --file mesh.json";
        let mut sign = desk.command(&format!("{sign} --project {project} --block-time {time}"));
        sign.env("XDG_DATA_HOME", desk.folder.join(home));
        sign
    };
    assert!(fleet(desk, "home", &line(0)).status.success());
    assert!(error_of(&mut alone("home", 0)).contains("would cancel both"));

    // A store brings its votes to a record that lacks them.
    assert!(fleet(desk, "moved", "").status.success());
    assert!(error_of(&mut alone("moved", 0)).contains("would cancel both"));

    assert!(alone("home", 1).output().unwrap().status.success());
    let said = String::from_utf8(fleet(desk, "home", &line(1)).stdout).unwrap();
    assert!(said.contains("would cancel both"), "{said}");
}

#[test]
fn a_receipt_is_saved_or_nothing_is_signed() {
    let network = Network::founded();
    let (desk, _processes) = (&network.outsider, network.start());
    let time = humantime::format_rfc3339(SystemTime::now());
    let submit = format!("submit --key 0.key --project 0 --block-time {time} --file");
    let mut unsaved = desk.command(&format!("{submit} mesh.json --out no/r.json"));
    assert!(error_of(&mut unsaved).contains("no/r.json"));

    // This would be a second hash, if that run had signed.
    let mut unheard = desk.command(&format!("{submit} genesis.json --out r.json"));
    error_of(unheard.stdout(File::create("/dev/full").unwrap()));
    assert!(desk.run("verify r.json --wait").starts_with("Kept"));
}

#[test]
fn a_fleet_that_has_no_room_for_its_store_leaves_no_file_behind() {
    let network = Network::founded();
    let desk = &network.outsider;
    let mut cramped = Command::new("sh");
    cramped.args(["-c", r#"trap "" XFSZ; ulimit -f 1; "$0" submit --keys ."#]);
    cramped.arg(env!("CARGO_BIN_EXE_tidemark"));
    assert!(error_of(cramped.current_dir(&desk.folder)).contains("store"));
    assert_eq!(desk.files_named("votes"), [""; 0]);
}
