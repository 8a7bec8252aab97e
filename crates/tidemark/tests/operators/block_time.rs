//! `tidemark submit --block-time`.

use std::time::{Duration, SystemTime};

use tidemark_types::Epoch;
use tidemark_types::files::read_genesis;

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

/// See journal/bugs/clients/epoch-from-the-clock-makes-conflicts.md.
#[test]
#[should_panic(expected = "the clock chose the epoch")]
fn a_hash_is_not_signed_without_its_blocks_time_or_epoch() {
    let network = Network::founded();
    let sign = "submit --sign-only --key 0.key --project 0 --file mesh.json";
    let signed = network.outsider.command(sign).output().unwrap();
    assert!(!signed.status.success(), "the clock chose the epoch");
}
