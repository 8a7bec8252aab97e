//! What the fuzz targets share: a small network, samples from a real run of it, and a cap on memory.

pub mod mesh;
pub mod network;

use std::alloc::System;
use std::fmt::Debug;
use std::fs;
use std::hint::black_box;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use cap::Cap;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidemark_types::{Hash, decode, encode};

/// Inputs are a few kilobytes, so a target that reaches this has believed a length that it was told.
#[global_allocator]
pub static HEAP: Cap<System> = Cap::new(System, 64 << 20);

/// Writes a target's seeds into its corpus. They are made at each start, so they never go stale.
/// This is the last step of a start.
pub fn sow(target: &str, seeds: impl IntoIterator<Item = Vec<u8>>) {
    let corpus = Path::new("corpus").join(target);
    fs::create_dir_all(&corpus).unwrap();
    for seed in seeds {
        fs::write(corpus.join(Hash::of(&seed).to_string()), seed).unwrap();
    }
    forget_comparisons();
}

/// libFuzzer writes numbers that were lately compared into its inputs. A target's start compares
/// some that differ between runs, such as the time. This overwrites all 32 places of both tables.
fn forget_comparisons() {
    for place in 0..32_u32 {
        black_box(black_box(place) == 0);
        black_box(black_box(u64::from(place)) == 0);
    }
}

/// Decodes a value, and insists that these bytes are its only encoding.
pub fn binary<T: BorshSerialize + BorshDeserialize>(bytes: &[u8]) -> Option<T> {
    decode(bytes)
        .ok()
        .inspect(|value| assert_eq!(encode(value), bytes))
}

/// Decodes a value whose maps may come in any order, and insists that it survives a round trip.
pub fn survives<T: BorshSerialize + BorshDeserialize + PartialEq + Debug>(
    bytes: &[u8],
) -> Option<T> {
    decode(bytes)
        .ok()
        .inspect(|value| assert_eq!(decode(&encode(value)).as_ref(), Ok(value)))
}

/// Parses JSON, and insists that the value can be written and read again.
pub fn json<T: Serialize + DeserializeOwned + PartialEq + Debug>(bytes: &[u8]) -> Option<T> {
    let value = serde_json::from_slice(bytes).ok()?;
    assert_eq!(
        serde_json::from_slice::<T>(&to_json(&value)).unwrap(),
        value
    );
    Some(value)
}

/// A value as JSON.
pub fn to_json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).unwrap()
}
