//! Fingerprints a binary encoding by watching its decoder, so that no list of samples has to be
//! kept complete by hand.
//!
//! The decoder is fed zeros, which choose the first variant of each enum, and empty lists. Then each
//! of its reads in turn is given other values, which lead to the other variants and to the lists'
//! items. A new field or variant changes what it reads, or what it accepts.

use std::io::{self, Read};

use borsh::BorshDeserialize;

/// How many reads of one value are not zero, at most. That is how deep in enums and lists we look.
const DEPTH: usize = 5;

/// Gives each read the value that is planned for it, and notes its size.
struct Feed<'a> {
    values: &'a [u8],
    sizes: Vec<usize>,
}

impl Read for Feed<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        buffer.fill(0);
        buffer[0] = self.values.get(self.sizes.len()).copied().unwrap_or(0);
        self.sizes.push(buffer.len());
        Ok(buffer.len())
    }
}

/// Describes the value that `values` lead to, and all that differ from it only in later reads.
/// Returns whether there is such a value.
fn explore<T: BorshDeserialize>(values: &[u8], depth: usize, out: &mut Vec<u8>) -> bool {
    let sizes = Vec::new();
    let mut feed = Feed { values, sizes };
    // A decoder that fails only on the zeros after `values` has accepted those values.
    if T::deserialize_reader(&mut feed).is_err() && feed.sizes.len() <= values.len() {
        return false;
    }
    borsh::to_writer(&mut *out, &(values, &feed.sizes)).unwrap();
    let later = feed.sizes.iter().enumerate().skip(values.len());
    for (read, &size) in later.filter(|_| depth > 0) {
        let with = |value| {
            let mut values = values.to_vec();
            values.resize(read, 0);
            values.push(value);
            values
        };
        // Four bytes may be a list's length. One byte is a variant's tag if it cannot be anything.
        let most = match size {
            4 => 1,
            1 if !explore::<T>(&with(u8::MAX), 0, out) => 63,
            _ => 0,
        };
        _ = (1..=most).all(|value| explore::<T>(&with(value), depth - 1, out));
    }
    true
}

pub fn shape<T: BorshDeserialize>() -> Vec<u8> {
    let mut shape = Vec::new();
    assert!(explore::<T>(&[], DEPTH, &mut shape));
    shape
}

#[test]
fn a_variant_that_zeros_cannot_fill_is_noticed_and_hides_no_later_one() {
    use std::num::NonZeroU32;
    // Borsh numbers `Err` before `Ok`.
    type Hiding<T> = Option<Result<T, NonZeroU32>>;
    assert_ne!(shape::<Hiding<u16>>(), shape::<Hiding<u64>>());
    assert_ne!(
        shape::<Option<NonZeroU32>>(),
        shape::<Option<(u64, NonZeroU32)>>()
    );
}
