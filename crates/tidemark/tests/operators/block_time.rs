//! `tidemark submit --block-time`.

use std::time::{Duration, SystemTime};

use tidemark_types::Epoch;
use tidemark_types::files::read_genesis;

use crate::desk::{error_of, eventually};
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
}

#[test]
fn a_later_run_signs_no_second_hash_unless_that_is_allowed() {
    let network = Network::founded();
    let desk = &network.outsider;
    let sign = "submit --sign-only --key 0.key --project 0";
    let first = desk.json(&format!("{sign} --file mesh.json"));
    let again = format!("{sign} --epoch {}", first["claim"]["epoch"]);
    desk.refuses(&format!("{again} --file genesis.json"), "would cancel both");
    assert_ne!(
        desk.json(&format!("{again} --file genesis.json --allow-second-hash")),
        first
    );
    assert_eq!(desk.json(&format!("{again} --file mesh.json")), first);
}

#[test]
fn the_clock_chooses_no_epoch_for_a_hash_that_cannot_be_recorded() {
    let network = Network::founded();
    let desk = &network.outsider;
    let mut sign = desk.command("submit --sign-only --key 0.key --project 0 --file mesh.json");
    sign.env("XDG_DATA_HOME", desk.folder.join("mesh.json"));
    assert!(error_of(&mut sign).contains("XDG_DATA_HOME"));
    assert!(
        sign.args(["--epoch", "7"])
            .output()
            .unwrap()
            .status
            .success()
    );
}

/// Two snapshotters hash one block, and the second takes until the next epoch.
// Open bug: journal/bugs/clients/clock-moves-a-vote.md
#[test]
#[should_panic(expected = "the slow run's vote has moved")]
fn a_slow_run_votes_in_its_blocks_epoch_although_it_is_not_told_the_time() {
    let network = Network::founded();
    let desk = &network.outsider;
    let genesis = read_genesis(&desk.folder.join("genesis.json")).unwrap();
    let sign = "submit --sign-only --key 0.key --project 0 --file mesh.json";
    let epoch = || Epoch(desk.json(sign)["claim"]["epoch"].as_u64().unwrap());
    let quick = epoch();
    eventually("the next epoch", || {
        genesis.epoch_at(tidemark_client::unix_ms()) > quick
    });
    assert_eq!(epoch(), quick, "the slow run's vote has moved");
}
