//! Which epoch takes a block's votes, in a network that gives snapshotters time to compute.
//!
//! Validators never see a block's time, so only clients apply this. It is in the genesis so that all
//! clients agree, and so that one that does not know of it cannot sign for the network at all.

use std::io::{Error, ErrorKind, Read, Result, Write};
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Epoch, Limits, Membership};

impl Membership {
    /// The epoch that takes the votes on a block with this time, unless the block is too early for
    /// epoch 0.
    pub fn epoch_of_block(&self, unix_ms: u64) -> Option<Epoch> {
        let due_ms = unix_ms.saturating_add(self.limits().compute_ms.into());
        (due_ms >= self.start_ms(Epoch(0))).then(|| self.epoch_at(due_ms))
    }

    /// The times of the blocks whose votes an epoch takes, in milliseconds since the Unix epoch.
    pub fn blocks_of(&self, epoch: Epoch) -> Range<u64> {
        let earlier = |ms: u64| ms.saturating_sub(self.limits().compute_ms.into());
        earlier(self.start_ms(epoch))..earlier(self.cutoff_ms(epoch))
    }
}

/// Stands where `window` would, and says that `compute_ms` comes first. Limits without a time to
/// compute do not have it, and so keep the hashes that they had before there was one.
const MARK: u32 = 0;

impl Limits {
    /// No valid window equals the mark, but invalid limits must not share the bytes of valid ones.
    fn is_marked(&self) -> bool {
        self.compute_ms > 0 || self.window == MARK
    }
}

impl BorshSerialize for Limits {
    fn serialize<W: Write>(&self, out: &mut W) -> Result<()> {
        if self.is_marked() {
            [MARK, self.compute_ms].serialize(out)?;
        }
        [
            self.window,
            self.late_window,
            self.parcel_submissions,
            self.lane_parcels,
            self.lane_submissions,
            self.submitter_quota,
            self.lead_parcels,
            self.lead_submissions,
            self.bar_epochs,
        ]
        .serialize(out)
    }
}

impl BorshDeserialize for Limits {
    fn deserialize_reader<R: Read>(bytes: &mut R) -> Result<Self> {
        let mut next = || u32::deserialize_reader(bytes);
        let first = next()?;
        let (compute_ms, window) = match first {
            MARK => (next()?, next()?),
            window => (0, window),
        };
        let limits = Self {
            window,
            late_window: next()?,
            parcel_submissions: next()?,
            lane_parcels: next()?,
            lane_submissions: next()?,
            submitter_quota: next()?,
            lead_parcels: next()?,
            lead_submissions: next()?,
            bar_epochs: next()?,
            compute_ms,
        };
        match limits.is_marked() == (first == MARK) {
            true => Ok(limits),
            false => Err(Error::new(ErrorKind::InvalidData, "a needless mark")),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{decode, encode};

    #[test]
    fn limits_have_one_encoding_which_is_as_short_as_ever_without_a_time_to_compute() {
        for (window, compute_ms, length) in [(3, 0, 36), (3, 45_000, 44), (0, 0, 44), (0, 3, 44)] {
            let limits = Limits {
                window,
                compute_ms,
                ..Limits::for_submitters(0)
            };
            let bytes = encode(&limits);
            assert_eq!((bytes.len(), decode(&bytes)), (length, Ok(limits)));
            let json = serde_json::to_string(&limits).unwrap();
            assert_eq!(json.contains("compute_ms"), compute_ms > 0);
            assert_eq!(serde_json::from_str::<Limits>(&json).unwrap(), limits);
        }
        let needless = [vec![0; 8], encode(&Limits::for_submitters(0))].concat();
        assert!(decode::<Limits>(&needless).is_err());
    }
}
