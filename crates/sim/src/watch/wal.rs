//! Queries on what a simulated write-ahead log holds for one epoch. The watch uses them to check
//! that a validator has synced everything that it says.

use tidemark_protocol::subset::Note;
use tidemark_protocol::{Record, Tip};
use tidemark_types::{Epoch, Hash, Height, ParcelHeader, ValidatorId};

use super::ballots::BallotPart;
use crate::disk::{SimDisk, with_era};

#[derive(Clone, Copy)]
pub(super) struct EpochRecords<'a> {
    pub disk: &'a SimDisk,
    pub era: u64,
    pub epoch: Epoch,
}

impl<'a> EpochRecords<'a> {
    fn records(self) -> impl Iterator<Item = &'a Record> {
        let records = self.disk.records(self.era);
        records.filter(move |record| record.epoch() == Some(self.epoch))
    }

    fn parcels(self) -> impl Iterator<Item = &'a ParcelHeader> {
        // If a rescue has reopened the epoch, the parcels of earlier eras count too.
        let first_era = self
            .disk
            .genesis
            .lanes_of(self.epoch)
            .editions()
            .committee
            .number;
        let all = self.disk.wal.iter().rev().map(with_era);
        all.filter(move |(era, _)| *era >= first_era)
            .flat_map(|(_, record)| record.parcels())
            .map(|parcel| parcel.header())
            .filter(move |header| header.epoch == self.epoch)
    }

    /// The parcels in one place: more than one, if the lane forked.
    pub fn parcels_at(self, lane: ValidatorId, height: Height) -> impl Iterator<Item = Hash> {
        let there = self
            .parcels()
            .filter(move |held| (held.lane, held.height) == (lane, height));
        there.map(ParcelHeader::hash)
    }

    /// Whether it has a digest, and all that the digest lists.
    pub fn holds_digest(self, owner: ValidatorId, hash: Hash) -> bool {
        let holds = |(lane, tip): (ValidatorId, Tip)| {
            self.parcels_at(lane, tip.height)
                .any(|held| held == tip.hash)
        };
        let committee = self.disk.genesis.at(self.epoch).membership.committee();
        self.records().any(|record| match record {
            Record::Digest(signed) if signed.digest.owner == owner => {
                signed.digest.hash() == hash && signed.digest.listed(committee).all(holds)
            }
            _ => false,
        })
    }

    /// Whether it has a pick, and all that the pick lists.
    fn holds_pick(self, hash: Hash) -> bool {
        self.records().any(|record| match record {
            Record::Note(_, Note::Echoed(_, pick)) if pick.hash() == hash => pick
                .0
                .iter()
                .all(|(owner, digest)| self.holds_digest(*owner, *digest)),
            _ => false,
        })
    }

    /// Whether the log records this part of its owner's ballot, and all the data that the part
    /// vouches for.
    pub fn backs(self, owner: ValidatorId, statement: BallotPart) -> bool {
        let noted = self.records().any(|record| match record {
            Record::Note(_, Note::Said(ballot)) => {
                BallotPart::all_in(owner, ballot).any(|said| said == statement)
            }
            _ => false,
        });
        match statement {
            BallotPart::Echo(_, Some(pick)) => noted && self.holds_pick(pick),
            _ => noted,
        }
    }
}
