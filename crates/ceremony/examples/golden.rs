//! Times commonware's golden DKG for one operator of 25, on one thread.

use std::collections::BTreeMap;
use std::time::Instant;

use commonware_codec::Encode;
use commonware_cryptography::Signer;
use commonware_cryptography::bls12381::dkg::golden::{Info, PrivateKey, Setup, deal, play};
use commonware_parallel::Sequential;
use commonware_utils::{N3f1, ordered::Set};

/// This thread's processor time, in seconds.
fn spent() -> f64 {
    let line = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
    line.split(' ').next().unwrap().parse::<f64>().unwrap() / 1e9
}

fn main() {
    let began = Instant::now();
    let keys = Vec::from_iter((0..25).map(PrivateKey::from_seed));
    let set = |keys: &[PrivateKey]| Set::from_iter_dedup(keys.iter().map(PrivateKey::public));
    let setup = Setup::new(25.try_into().unwrap());
    println!("set up at {:.1} s", spent());
    let info = Info::new::<N3f1>(b"trial", 0, None, set(&keys[..1]), set(&keys)).unwrap();
    let signed = deal(&mut rand::rng(), &setup, &info, &keys[0], None, &Sequential).unwrap();
    println!("dealt {} bytes at {:.1} s", signed.encode().len(), spent());
    let logs = BTreeMap::from_iter(signed.identify(&info));
    play(&mut rand::rng(), &setup, &info, logs, &keys[1], &Sequential).unwrap();
    println!(
        "checked one at {:.1} s, {:?} by the clock",
        spent(),
        began.elapsed()
    );
}
