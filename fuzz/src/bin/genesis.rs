//! A genesis file or its summary, and the coin key in it.

#![no_main]

use libfuzzer_sys::fuzz_target;
use tidemark_fuzz::network::{COIN, GENESIS};
use tidemark_fuzz::{binary, json, sow, to_json};
use tidemark_protocol::subset::CoinKey;
use tidemark_types::{Charter, Epoch, Genesis, ValidatorId, encode};

fuzz_target!(
    init: sow("genesis", [to_json(GENESIS.charter()), encode(GENESIS.charter()), to_json(&*GENESIS.summary())]),
    |bytes: &[u8]| check(bytes)
);

/// The binary form is never read in earnest, but its mutations get past the parser more often.
fn check(bytes: &[u8]) {
    let charter = json::<Charter>(bytes).or_else(|| binary(bytes));
    let summary = || Genesis::from_json(str::from_utf8(bytes).ok()?).ok();
    let Some(genesis) = charter.map_or_else(summary, |it| Genesis::new(it).ok()) else {
        return;
    };
    assert!(genesis.start_ms(genesis.epoch_at(u64::MAX)) <= genesis.cutoff_ms(Epoch(u64::MAX)));
    assert!(genesis.is_proved_by(genesis.summary().hash()));
    let _ = CoinKey::new(&genesis, ValidatorId(0), &COIN.shares[0]);
}
