//! Finds the forgeries among many signatures, with as little work as it can.
//!
//! A large batch is the cheapest way to check genuine signatures, but one forgery wastes all of it.
//! So the size of a batch follows the recent share of forgeries, as TCP's window follows its losses:
//! it grows by four with each batch that passes, and is halved by each forgery. It settles near
//! the inverse square root of that share, times a constant, which is where the work is least.
//! `journal/sifting.md` has the arithmetic and the measurements.

use std::ops::Range;

/// Fewer signatures than this are verified one by one, since a batch would be no faster.
pub(crate) const SMALLEST_BATCH: usize = 5;
/// A larger batch is hardly cheaper for each signature.
const LARGEST_BATCH: usize = 1024;
/// If forgeries keep batches smaller than this, so many fail that it is cheaper to try none.
const WORTH_TRYING: usize = 10;
/// What each genuine signature adds to the square of the size.
const GROWTH: usize = 8;
/// The search for a failed batch's first forgery tries one part in this many. Halves would take
/// fewer tries, but a part that passes is work done, and one that fails is work lost.
const SEARCH_PARTS: usize = 3;

/// Remembers how common forgeries have lately been. That decides only how long
/// [`Checks::sift`](crate::Checks::sift) takes, and never a verdict.
#[derive(Clone, Copy, Debug)]
pub struct Sieve {
    size_squared: usize,
}

impl Default for Sieve {
    /// A sieve that expects no forgeries.
    fn default() -> Self {
        let size_squared = LARGEST_BATCH.pow(2);
        Self { size_squared }
    }
}

impl Sieve {
    /// Whether each of `count` signatures is genuine, given a way to check any range of them. One is
    /// accepted only in a range that has passed, and rejected only when it has failed alone.
    pub(crate) fn sift(
        &mut self,
        count: usize,
        mut all_pass: impl FnMut(Range<usize>) -> bool,
    ) -> Vec<bool> {
        let mut verdicts = Vec::with_capacity(count);
        // There is a forgery among the next so many, unless this is zero.
        let mut suspects = 0;
        while verdicts.len() < count {
            let next = verdicts.len();
            let size = match suspects {
                0 => self.size().min(count - next),
                _ => suspects / SEARCH_PARTS,
            };
            let size = if size < SMALLEST_BATCH { 1 } else { size };
            if all_pass(next..next + size) {
                verdicts.resize(next + size, true);
                suspects = suspects.saturating_sub(size);
                self.size_squared = (self.size_squared + GROWTH * size).min(LARGEST_BATCH.pow(2));
            } else if size == 1 {
                verdicts.push(false);
                suspects = 0;
                self.size_squared = self.size_squared.min(count.saturating_pow(2)) / 4;
            } else {
                suspects = size;
            }
        }
        verdicts
    }

    fn size(self) -> usize {
        match self.size_squared.isqrt() {
            ..WORTH_TRYING => 1,
            size => size,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_pattern_of_forgeries_is_found_whatever_came_before() {
        let mut used = Sieve::default();
        for pattern in 0..=u16::MAX {
            let genuine = Vec::from_iter((0..16).map(|bit| pattern >> bit & 1 == 1));
            for sieve in [&mut used, &mut Sieve::default()] {
                let verdicts = sieve.sift(16, |range| !genuine[range].contains(&false));
                assert_eq!(verdicts, genuine);
            }
        }
    }
}
