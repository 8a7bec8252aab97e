//! Keeps records in the write-ahead log, in their short form.

use anyhow::{Context, Result};
use tidemark_protocol::Record;
use tidemark_protocol::wire::{LogEncoder, read_log};
use tidemark_store::{Error, Folder, Wal};
use tidemark_types::Epoch;

/// A write-ahead log of records. After an error it must be dropped and opened again.
pub struct RecordLog {
    wal: Wal,
    encoder: LogEncoder,
}

impl RecordLog {
    /// Opens the log, and returns the records in it.
    pub fn open(folder: &Folder, segment_bytes: u64) -> Result<(Self, Vec<Record>)> {
        let (wal, groups) = Wal::open(folder, segment_bytes)?;
        // Each group passed its checksum, so one that cannot be decoded is in another format, and
        // is not damaged.
        let unknown = || Error::UnknownFormat(folder.path().to_owned());
        let records = read_log(groups).ok().with_context(unknown)?;
        let log = Self {
            wal,
            encoder: LogEncoder::default(),
        };
        Ok((log, records))
    }

    /// Syncs these records as one group, and then prunes what no epoch from `now` on needs.
    pub fn append(&mut self, records: &[&Record], now: Epoch) -> Result<(), Error> {
        // The log is pruned by whole segments, so none may rely on the hashes in an earlier one.
        if self.wal.is_segment_full() {
            self.encoder = LogEncoder::default();
        }
        let group = self.encoder.group(records.iter().copied());
        let needed_until = records.iter().filter_map(|it| it.epoch()).max();
        (self.wal).append(&group, needed_until.unwrap_or_default().0, now.0)
    }

    /// See [`Wal::was_damaged`].
    pub fn was_damaged(&self) -> bool {
        self.wal.was_damaged()
    }

    /// How many bytes the log holds.
    pub fn bytes(&self) -> u64 {
        self.wal.bytes()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tidemark_store::Label;
    use tidemark_types::{
        Claim, Hash, Height, Parcel, ParcelHeader, ProjectId, Signature, SignedParcelHeader,
        Submission, SubmitterId, ValidatorId, encode,
    };

    use super::*;

    const LABEL: Label = Label {
        format: "new",
        genesis: [0; 32],
        key: None,
    };

    /// A parcel of 300 votes in bundles of three. Each project has the same hash in every epoch.
    fn parcel(epoch: u64) -> Record {
        let vote = |index: u32| Submission {
            claim: Claim {
                project: ProjectId(index % 10),
                epoch: Epoch(epoch),
                submitter: SubmitterId(index / 3),
                hash: Hash([(index % 10) as u8; 32]),
            },
            signature: Signature([(index / 3) as u8; 64]),
        };
        let header = ParcelHeader {
            epoch: Epoch(epoch),
            lane: ValidatorId(0),
            height: Height(0),
            previous: Hash::ZERO,
            count: 300,
            root: Hash::ZERO,
            shown: None,
            closes: false,
        };
        let signature = Signature([0; 64]);
        Record::Parcel(Arc::new(Parcel {
            signed: SignedParcelHeader { header, signature },
            shown: None,
            submissions: (0..300).map(vote).collect(),
        }))
    }

    #[test]
    fn what_pruning_leaves_is_read_back_whenever_the_log_is_opened() {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::open(dir.path(), LABEL).unwrap();
        let mut end = 0;
        for appends in 1..12 {
            let (mut log, _) = RecordLog::open(&folder, 20_000).unwrap();
            for epoch in end..end + appends {
                log.append(&[&parcel(epoch)], Epoch(epoch).minus(2))
                    .unwrap();
            }
            end += appends;
            let (_, records) = RecordLog::open(&folder, 20_000).unwrap();
            let first = records[0].epoch().unwrap().0;
            assert!((end.saturating_sub(6)..=end.saturating_sub(3)).contains(&first));
            assert_eq!(records, Vec::from_iter((first..end).map(parcel)));
        }
    }

    #[test]
    fn short_groups_can_follow_the_plain_ones_of_an_earlier_format() {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::open(dir.path(), LABEL).unwrap();
        let (mut wal, _) = Wal::open(&folder, 1 << 20).unwrap();
        wal.append(&encode(&vec![parcel(0)]), 0, 0).unwrap();
        drop(wal);
        let (mut log, _) = RecordLog::open(&folder, 1 << 20).unwrap();
        log.append(&[&parcel(1)], Epoch(0)).unwrap();

        let (_, groups) = Wal::open(&folder, 1 << 20).unwrap();
        assert!(groups[1].len() < 300 * 25, "{}", groups[1].len());
        let (_, records) = RecordLog::open(&folder, 1 << 20).unwrap();
        assert_eq!(records, [parcel(0), parcel(1)]);
    }
}
