//! Watches every write and every packet of the honest validators.
//!
//! A broken promise takes a slip *and* an adversary who is there at the right moment. The slip
//! alone is far more common, so these rules catch in a few runs what the audit might in millions.

mod ballots;
mod parcels;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidemark_protocol::{Event, Message, Packet, Record, SignedDigest, Writes};
use tidemark_types::{
    Domain, Epoch, Hash, Height, Parcel, Schedule, Signature, ValidatorId, ValidatorSet,
};

use self::ballots::Statement;
use self::parcels::Parcels;
use crate::disk::Platter;
use crate::founding::Founding;
use crate::log::{Log, Rule};

/// Where, in one epoch, a validator may say only one thing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Place {
    /// A parcel, whether it signs as the lane's owner or as an acker.
    Parcel(ValidatorId, Height),
    Digest,
    Ballot(Statement),
}

/// What it said there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Word {
    Signed(Signature),
    Stated(Statement),
}

pub(crate) struct Watch {
    founding: Arc<Founding>,
    /// Liars, and those who may have forgotten with nobody to tell them so.
    excused: ValidatorSet,
    said: BTreeMap<(ValidatorId, Epoch, Place), Word>,
    parcels: Parcels,
    /// Who acked which parcel, and each validator's digest.
    acks: BTreeSet<(ValidatorId, Hash)>,
    digests: BTreeMap<(ValidatorId, Epoch), Arc<SignedDigest>>,
}

impl Watch {
    pub fn new(founding: Arc<Founding>, liars: ValidatorSet) -> Self {
        Self {
            founding,
            excused: liars,
            said: BTreeMap::new(),
            parcels: Parcels::default(),
            acks: BTreeSet::new(),
            digests: BTreeMap::new(),
        }
    }

    pub fn excuse(&mut self, validator: ValidatorId) {
        self.excused.insert(validator);
    }

    pub fn trusts(&self, validator: ValidatorId) -> bool {
        !self.excused.contains(validator)
    }

    pub fn event(&self, id: ValidatorId, event: Event, log: &mut Log) {
        if let Event::Fault(accused, _) | Event::Forked(accused, _) = event
            && self.trusts(id)
            && self.trusts(accused)
        {
            log.fail(Rule::NoSlander, format_args!("v{id} reports {event:?}"));
        }
    }

    /// Looks at writes that have just reached a disk.
    pub fn writes(&mut self, id: ValidatorId, disk: &Platter, writes: &Writes, log: &mut Log) {
        if !self.trusts(id) {
            return;
        }
        let genesis = &self.founding.genesis;
        let first = Schedule::at_genesis(genesis);
        let schedule = disk.archive.last().map_or(&first, |batch| &batch.header().schedule);
        if let Some(bar) = schedule.bars.iter().find(|bar| self.trusts(bar.lane)) {
            log.fail(Rule::NoSlander, format_args!("v{id} archives a batch with {bar:?}"));
        }
        for record in &writes.records {
            let Record::Parcel(parcel) = record else { continue };
            let header = parcel.header();
            let terms = schedule.open.iter().find(|terms| terms.epoch == header.epoch);
            let barred = terms.is_some_and(|terms| terms.barred.contains(header.lane));
            if let Some(rule) = self.parcels.add(genesis, parcel, barred) {
                log.fail(
                    Rule::ValidParcels,
                    format_args!("v{id} stores {header:?}, against: {rule}"),
                );
            }
        }
    }

    /// Looks at a packet as it leaves.
    pub fn sends(
        &mut self,
        id: ValidatorId,
        to: ValidatorId,
        disk: &Platter,
        packet: &Packet,
        log: &mut Log,
    ) {
        if !self.trusts(id) {
            return;
        }
        if packet.position.map(|signed| signed.position) > disk.position() {
            log.fail(Rule::SyncFirst, format_args!("v{id} sends a position past its disk"));
        }
        for message in &packet.messages {
            match message {
                Message::Parcel(parcel) => {
                    let header = parcel.header();
                    let place = Place::Parcel(id, header.height);
                    self.says(
                        id,
                        (header.epoch, place),
                        Word::Signed(parcel.signed.signature),
                        disk,
                        log,
                    );
                }
                Message::Ack(epoch, height, signature) => {
                    self.says(
                        id,
                        (*epoch, Place::Parcel(to, *height)),
                        Word::Signed(*signature),
                        disk,
                        log,
                    );
                }
                Message::Digest(signed) if signed.digest.owner == id => {
                    let epoch = signed.digest.epoch;
                    self.digests.insert((id, epoch), signed.clone());
                    self.says(
                        id,
                        (epoch, Place::Digest),
                        Word::Signed(signed.signature),
                        disk,
                        log,
                    );
                }
                Message::Ballot(epoch, ballot) => {
                    for statement in Statement::all_in(ballot) {
                        let place = Place::Ballot(statement.place());
                        self.says(id, (*epoch, place), Word::Stated(statement), disk, log);
                    }
                }
                _ => {}
            }
        }
    }

    fn says(
        &mut self,
        id: ValidatorId,
        (epoch, place): (Epoch, Place),
        word: Word,
        disk: &Platter,
        log: &mut Log,
    ) {
        match self.said.insert((id, epoch, place), word) {
            Some(earlier) if earlier == word => {}
            Some(earlier) => log.fail(
                Rule::OneVoice,
                format_args!(
                    "v{id} says {word:?} for {place:?} of epoch {epoch}, having said {earlier:?}"
                ),
            ),
            // Once an epoch is final on its disk, it will never speak of that epoch again.
            None if epoch.0 < disk.archive.len() as u64 => {}
            None if self.is_backed(id, (epoch, place), word, disk) => {}
            None => log.fail(
                Rule::SyncFirst,
                format_args!(
                    "v{id} says {word:?} for {place:?} of epoch {epoch}, with nothing on disk"
                ),
            ),
        }
    }

    /// Whether the journal holds what a word depends on.
    fn is_backed(
        &mut self,
        id: ValidatorId,
        (epoch, place): (Epoch, Place),
        word: Word,
        disk: &Platter,
    ) -> bool {
        let records = || disk.journal.iter().rev().filter(|record| record.epoch() == Some(epoch));
        let parcels = || {
            records().filter_map(|record| match record {
                Record::Parcel(parcel) => Some(parcel.header()),
                _ => None,
            })
        };
        let holds_digest = |wanted: &dyn Fn(&SignedDigest) -> bool| {
            records().any(|record| {
                matches!(record, Record::Digest(signed) if wanted(signed)
                    && signed.digest.tips.iter().flatten().all(|tip| parcels().any(|held| held.height == tip.height && held.hash() == tip.hash)))
            })
        };
        match (place, word) {
            (Place::Parcel(lane, height), Word::Signed(signature)) => {
                let (genesis, key) = (&self.founding.genesis, &self.founding.keys[id.index()]);
                let there = parcels().filter(|held| (held.lane, held.height) == (lane, height));
                let there: Vec<_> = there.map(|held| held.hash()).collect();
                // Signing is deterministic, which tells the sides of a fork apart.
                let is_it = |hash: &&Hash| {
                    there.len() == 1 || key.sign(genesis, Domain::Ack, *hash) == signature
                };
                there.iter().find(is_it).map(|hash| self.acks.insert((id, *hash))).is_some()
            }
            (_, Word::Signed(signature)) => holds_digest(&|signed| signed.signature == signature),
            (_, Word::Stated(statement)) => {
                records()
                    .any(|record| matches!(record, Record::Note(_, note) if statement.is_in(note)))
                    && statement
                        .vouches_for()
                        .is_none_or(|hash| holds_digest(&|signed| signed.digest.hash() == hash))
            }
        }
    }

    /// Checks what could be checked only once everything had been said.
    pub fn conclude(&self, log: &mut Log) {
        for &(id, hash) in self.acks.iter().filter(|(id, _)| self.trusts(*id)) {
            let Some(header) = self.parcels.chain(hash).next().map(Parcel::header) else {
                continue;
            };
            let Some(signed) = self.digests.get(&(id, header.epoch)) else { continue };
            let tip = signed.digest.tips[header.lane.index()];
            if !tip.is_some_and(|tip| self.parcels.chain(tip.hash).any(|p| p.header() == header)) {
                log.fail(
                    Rule::AcksListed,
                    format_args!("v{id} acks {header:?}, and does not list it"),
                );
            }
        }
    }
}
