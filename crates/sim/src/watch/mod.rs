//! Checks the protocol's internal invariants, on every write and packet of the honest validators.
//! Each era has a watch of its own, which knows the validators by their numbers in that era.
//!
//! Breaking a promise takes both a bug *and* an adversary that exploits it at the right moment. The
//! bug alone shows up far more often, so these checks catch in a few runs what the audit might need
//! millions for.

mod ballots;
mod parcels;
mod quorums;
mod wal;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidemark_lab::record::RecordedBatch;
use tidemark_protocol::subset::Round;
use tidemark_protocol::{Event, Message, Packet, Record, Writes};
use tidemark_types::{
    Ack, Epoch, FinalBatch, Genesis, Hash, Height, Registry, SecretKey, Signature, ValidatorId,
    ValidatorSet,
};

use self::ballots::BallotPart;
use self::parcels::Parcels;
use self::quorums::Quorums;
use self::wal::EpochRecords;
use crate::disk::{SimDisk, with_era};
use crate::log::{Rule, RunLog};

/// An agreement has about an even chance of ending in each round, so none should get this far.
const LAST_LIKELY_ROUND: Round = 50;

/// Something that a validator says about an epoch, and must never contradict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Word {
    /// Its signature on a parcel, as the lane's owner or as an acker, and whether that says
    /// "valid".
    Parcel(ValidatorId, Height, bool, Signature),
    Digest(Hash),
    Ballot(BallotPart),
}

impl Word {
    /// A key that is equal for any two words that would contradict each other.
    fn place(self) -> Self {
        match self {
            Self::Parcel(lane, height, valid, _) => {
                Self::Parcel(lane, height, valid, Signature([0; 64]))
            }
            Self::Digest(_) => Self::Digest(Hash::ZERO),
            Self::Ballot(statement) => Self::Ballot(statement.place()),
        }
    }
}

pub(crate) struct Watch {
    /// It dereferences to the era that is watched.
    genesis: Arc<Genesis>,
    keys: Vec<SecretKey>,
    /// The validators that are not checked: liars, and those whose disk was rolled back in a way
    /// that they may be unable to detect.
    excused: ValidatorSet,
    /// The epochs in which each validator acted on a disk that it has lost.
    forgotten: BTreeSet<(ValidatorId, Epoch)>,
    /// What each validator has said, by validator, epoch and key.
    said: BTreeMap<(ValidatorId, Epoch, Word), Word>,
    /// For each vote on which all honest validators must agree, the first that was seen and its
    /// sender.
    common: BTreeMap<(Epoch, BallotPart), (ValidatorId, BallotPart)>,
    parcels: Parcels,
    quorums: Quorums,
}

impl Watch {
    pub fn new(genesis: Arc<Genesis>, keys: Vec<SecretKey>, liars: ValidatorSet) -> Self {
        Self {
            quorums: Quorums::new(genesis.committee(), liars),
            genesis,
            keys,
            excused: liars,
            forgotten: BTreeSet::new(),
            said: BTreeMap::new(),
            common: BTreeMap::new(),
            parcels: Parcels::default(),
        }
    }

    fn era(&self) -> u64 {
        self.genesis.era().number()
    }

    /// Learns of the parcels on a disk that a rescue has passed on to this era.
    pub fn inherit(&mut self, disk: &SimDisk) {
        let restart = self.genesis.era().restart.iter();
        let reopened = Vec::from_iter(restart.flat_map(|it| &it.schedule.open).map(|it| it.epoch));
        for parcel in disk.wal.iter().flat_map(Record::parcels) {
            if reopened.contains(&parcel.header().epoch) {
                self.parcels.keep(parcel);
            }
        }
    }

    pub fn excuse(&mut self, validator: ValidatorId) {
        self.excused.insert(validator);
    }

    /// Notes that a validator has lost every record of this era. It must never act again in the
    /// epochs in which it has acted so far, even if it would say the same.
    pub fn forgets(&mut self, validator: ValidatorId) {
        let acts = self.said.keys().map(|(id, epoch, _)| (*id, *epoch));
        self.forgotten.extend(acts.filter(|it| it.0 == validator));
    }

    pub fn trusts(&self, validator: ValidatorId) -> bool {
        !self.excused.contains(validator)
    }

    pub fn event(&self, id: ValidatorId, event: Event, log: &mut RunLog) {
        if let Event::Fault(accused, _) | Event::Forked(accused, _) = event
            && self.trusts(id)
            && self.trusts(accused)
        {
            log.fail(Rule::NoSlander, format_args!("v{id} reports {event:?}"));
        }
    }

    /// Looks at a batch that an honest operator has archived, whether or not it has a seat. A
    /// batch's bars are on the lanes of the newest era that it names.
    pub fn archives(&self, operator: ValidatorId, batch: &FinalBatch, log: &mut RunLog) {
        let (genesis, header) = (&self.genesis, batch.header());
        let archives = format_args!("v{operator} archives {header:?}");
        let newest = header.schedule.newest();
        let horizon = newest.epoch.next().plus(genesis.limits().bar_epochs);
        let bars = header.schedule.bars.iter();
        for bar in bars.filter(|_| newest.era() == self.era()) {
            if self.trusts(bar.lane) {
                log.fail(Rule::NoSlander, format_args!("{archives}, with {bar:?}"));
            }
            if bar.until > horizon {
                log.fail(Rule::Bounded, format_args!("{archives}, with {bar:?}"));
            }
        }
        if batch.is_hollow() {
            log.fail(Rule::Recovery, format_args!("{archives} without entries"));
        }
    }

    /// Looks at writes that have just reached a disk.
    pub fn writes(&mut self, id: ValidatorId, disk: &SimDisk, writes: &Writes, log: &mut RunLog) {
        if !self.trusts(id) {
            return;
        }
        let genesis = &self.genesis;
        let open = disk.last_batch().map(|it| &it.header().schedule.open);
        for (era, record) in writes.records.iter().map(with_era) {
            let (Record::Parcel(parcel), true) = (record, era == self.era()) else {
                continue;
            };
            let header = parcel.header();
            let terms = open
                .into_iter()
                .flatten()
                .find(|it| it.epoch == header.epoch);
            let barred = terms.is_some_and(|terms| terms.barred.contains(header.lane));
            if let Some(rule) = self.parcels.add(genesis, parcel, barred) {
                log.fail(
                    Rule::ValidParcels,
                    format_args!("v{id} stores {header:?}, against {rule}"),
                );
            }
        }
    }

    /// Looks at a packet as it leaves.
    pub fn sends(
        &mut self,
        (id, to): (ValidatorId, ValidatorId),
        disk: &SimDisk,
        packet: &Packet,
        log: &mut RunLog,
    ) {
        if !self.trusts(id) {
            return;
        }
        if packet.position.map(|signed| signed.position) > disk.position(self.era()) {
            log.fail(
                Rule::SyncFirst,
                format_args!("v{id} sends a position past its disk"),
            );
        }
        for message in &packet.messages {
            let era = self.era();
            let mut says =
                |epoch, word| self.says(id, EpochRecords { disk, era, epoch }, word, log);
            match message {
                Message::Parcel(parcel, _) => {
                    let header = parcel.header();
                    says(
                        header.epoch,
                        Word::Parcel(id, header.height, true, parcel.signed.signature),
                    );
                }
                Message::Ack(epoch, height, ack) => {
                    says(*epoch, Word::Parcel(to, *height, ack.valid, ack.signature))
                }
                Message::Digest(signed) if signed.digest.owner == id => {
                    says(signed.digest.epoch, Word::Digest(signed.digest.hash()));
                    self.quorums.sealed(signed);
                }
                Message::Ballot(epoch, ballot) => {
                    BallotPart::all_in(id, ballot).for_each(|it| says(*epoch, Word::Ballot(it)));
                    if ballot
                        .votes
                        .keys()
                        .any(|vote| vote.round() > Some(LAST_LIKELY_ROUND))
                    {
                        log.fail(
                            Rule::Bounded,
                            format_args!("v{id} votes on and on in epoch {epoch}"),
                        );
                    }
                }
                Message::BatchSignatures(signatures) => {
                    // After a rescue a seat may sign before it has fetched the earlier batches.
                    let first = disk.next_epoch().max(self.genesis.era().first_epoch);
                    let epochs = (first.0..).map(Epoch);
                    for (epoch, (hash, _)) in epochs.zip(signatures.iter()) {
                        self.quorums.signed(id, epoch, *hash);
                    }
                }
                _ => {}
            }
        }
    }

    fn says(&mut self, id: ValidatorId, wal: EpochRecords, word: Word, log: &mut RunLog) {
        let EpochRecords { disk, era, epoch } = wal;
        let says = format_args!("v{id} of era {era} says {word:?} in epoch {epoch}");
        if disk.genesis.at(epoch).number() != era {
            log.fail(
                Rule::Agreement,
                format_args!("{says}, which is another era's"),
            );
        }
        if self.forgotten.contains(&(id, epoch)) {
            let evidence = format_args!("{says}, where it acted on a disk that it lost");
            log.fail(Rule::Recovery, evidence);
        }
        if let Word::Ballot(statement) = word
            && statement.is_common()
        {
            let (peer, first) = *self
                .common
                .entry((epoch, statement.place()))
                .or_insert((id, statement));
            if first != statement {
                log.fail(
                    Rule::Agreement,
                    format_args!("{says}, and v{peer} said {first:?}"),
                );
            }
        }
        match self.said.insert((id, epoch, word.place()), word) {
            Some(earlier) if earlier == word => {}
            Some(earlier) => log.fail(Rule::OneVoice, format_args!("{says}, after {earlier:?}")),
            // A validator never acts again in an epoch that is in its archive, so it needs no
            // record of what it said there.
            None if self.is_backed(id, wal, word) || epoch < disk.next_epoch() => {}
            None => log.fail(
                Rule::SyncFirst,
                format_args!("{says}, and its disk does not back it"),
            ),
        }
    }

    fn is_backed(&mut self, id: ValidatorId, wal: EpochRecords, word: Word) -> bool {
        match word {
            Word::Parcel(lane, height, valid, signature) => {
                let (genesis, key) = (&self.genesis, &self.keys[id.index()]);
                // Signing is deterministic, which tells the sides of a fork apart.
                let forked = self.parcels.is_forked(wal.epoch, lane, height);
                let is_meant = |hash: &Hash| {
                    !forked || Ack::sign(genesis, key, *hash, valid).signature == signature
                };
                let meant = wal.parcels_at(lane, height).find(is_meant);
                meant
                    .map(|hash| self.quorums.acked(id, hash, valid))
                    .is_some()
            }
            Word::Digest(hash) => wal.holds_digest(id, hash),
            Word::Ballot(statement) => wal.backs(id, statement),
        }
    }

    /// Checks what can be checked only against the anchored batches.
    pub fn conclude(
        &self,
        batches: &[RecordedBatch],
        registries: &BTreeMap<Epoch, Arc<Registry>>,
        log: &mut RunLog,
    ) {
        let forged = self.parcels.forged(&self.genesis, registries, self.excused);
        self.quorums
            .check_acks(&forged, &self.parcels, self.excused, batches, log);
        self.quorums.check_signatures(batches, log);
    }
}
