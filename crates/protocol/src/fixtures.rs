//! Helpers for this crate's unit tests: a small network, and ways to build its parcels, batches and
//! heartbeats.

use std::sync::Arc;

use tidemark_types::{
    Acks, BatchHeader, Certificate, Charter, Claim, Domain, Entries, Entry, Epoch, FinalBatch,
    Genesis, Handover, Hash, Height, Limits, Listing, Member, Parcel, ParcelHeader, ProjectId,
    Quorum, Rescue, Schedule, SecretKey, SignedRescue, Submission, SubmitterId, ValidatorId,
    ValidatorSet, merkle, sign_bundles,
};

use crate::check::Authentic;
use crate::context::Context;
use crate::peers::Peers;
use crate::reduce::gap;
use crate::{Echo, Heartbeat, Phase, Ping};

/// The longest tests spend much of their time on small allocations, at which this is quicker.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

pub const LIMITS: Limits = Limits {
    window: 3,
    late_window: 2,
    parcel_submissions: 4,
    lane_parcels: 6,
    lane_submissions: 12,
    submitter_quota: 2,
    lead_parcels: 3,
    lead_submissions: 6,
    bar_epochs: 10,
    compute_ms: 0,
};

/// A few validators, twenty submitters and two projects.
pub struct Network {
    pub genesis: Genesis,
    pub validators: Vec<SecretKey>,
    pub coin_shares: Vec<Vec<u8>>,
}

pub fn submitter_key(submitter: u32) -> SecretKey {
    let mut seed = [(100 + submitter) as u8; 32];
    seed[0] ^= ((100 + submitter) >> 8) as u8;
    SecretKey::from_seed(seed)
}

/// A claim about project 0, whose hash is one repeated byte.
pub fn claim(submitter: u32, epoch: u64, hash: u8) -> Claim {
    Claim {
        project: ProjectId(0),
        epoch: Epoch(epoch),
        submitter: SubmitterId(submitter),
        hash: Hash([hash; 32]),
    }
}

impl Network {
    pub fn new() -> Self {
        Self::of(4)
    }

    pub fn of(size: u8) -> Self {
        let mut validators: Vec<_> = (0..size)
            .map(|seed| SecretKey::from_seed([seed; 32]))
            .collect();
        validators.sort_by_key(SecretKey::public);
        let coin = tidemark_ceremony::in_memory(&validators);
        let charter = Charter {
            start_ms: 0,
            epoch_ms: 1000,
            limits: LIMITS,
            validators: validators
                .iter()
                .map(|key| Member {
                    name: String::new(),
                    key: key.public(),
                })
                .collect(),
            coin: coin.public,
            projects: 2,
            submitters: (0..20)
                .map(|submitter| submitter_key(submitter).public())
                .collect(),
            described: Vec::new(),
            assignments: Vec::new(),
            registrar: None,
        };
        Self {
            genesis: Genesis::new(charter).unwrap(),
            validators,
            coin_shares: coin.shares,
        }
    }

    /// The last validator's context, as the network starts.
    pub fn context(&self) -> Context {
        let me = ValidatorId(self.validators.len() as u8 - 1);
        let (genesis, key) = (
            Arc::new(self.genesis.clone()),
            self.validators[me.index()].clone(),
        );
        let (tuning, out) = Default::default();
        Context {
            genesis,
            me,
            key,
            tuning,
            now: 0,
            unix_ms: 0,
            behind_ms: 0,
            out,
        }
    }

    /// The chain's first batches, each with one entry, as if they had been agreed.
    pub fn batches(&self, count: u64) -> Vec<FinalBatch> {
        self.batches_where(count, |_| true)
    }

    /// The same, but only some have an entry.
    pub fn batches_where(&self, count: u64, has_entry: fn(u64) -> bool) -> Vec<FinalBatch> {
        let (mut previous, mut schedule) =
            (self.genesis.hash(), Schedule::at_genesis(&self.genesis));
        let batch = |epoch| {
            schedule.agreements += 1;
            schedule.floor = Epoch(epoch).minus(LIMITS.late_window);
            schedule
                .open
                .iter_mut()
                .for_each(|terms| terms.epoch = terms.epoch.next());
            let mut batch = gap(Epoch(epoch), previous, schedule.clone());
            let entry = Entry {
                claim: claim(0, epoch, 0),
                listing: Listing::Conflict,
            };
            batch.entries = Entries::from_iter(has_entry(epoch).then_some(entry));
            batch.header.entries = batch.entries.commitment();
            previous = batch.header.hash();
            let sign = |id: ValidatorId| {
                (
                    id,
                    self.validators[id.index()].sign(&self.genesis, Domain::Batch, &previous),
                )
            };
            let signatures = self.genesis.committee().members().map(sign).collect();
            batch.with_signatures(Quorum::gather(&self.genesis, &signatures).unwrap())
        };
        (0..count).map(batch).collect()
    }

    /// The genesis once a rescue has gone on from this header.
    pub fn rescued_after(&self, last: &BatchHeader) -> Genesis {
        let rescue = Rescue::after(&self.genesis, Some(last.clone()));
        let signatures = Vec::new();
        let handover = Handover::Rescue(Arc::new(SignedRescue { rescue, signatures }));
        let mut genesis = self.genesis.clone();
        genesis.restore(&handover).unwrap();
        genesis
    }

    /// A parcel of lane 0 in epoch 0, with these claims.
    pub fn parcel(&self, after: Option<&Authentic>, claims: &[Claim]) -> Authentic {
        let submissions: Vec<_> = claims
            .iter()
            .map(|c| c.sign(&self.genesis, &submitter_key(c.submitter.0)))
            .collect();
        self.parcel_of(after, submissions)
    }

    /// One submitter's claims, under one signature.
    pub fn bundle(&self, claims: &[Claim]) -> Vec<Submission> {
        sign_bundles(claims, &self.genesis, &submitter_key(claims[0].submitter.0))
    }

    /// A parcel of lane 0 in epoch 0, with these submissions, genuine or not.
    pub fn parcel_of(&self, after: Option<&Authentic>, submissions: Vec<Submission>) -> Authentic {
        let header = ParcelHeader {
            epoch: Epoch(0),
            lane: ValidatorId(0),
            height: after.map_or(Height(0), |parent| Height(parent.header().height.0 + 1)),
            previous: after.map_or(Hash::ZERO, Authentic::hash),
            count: submissions.len() as u32,
            root: merkle::Tree::new(&submissions).root(),
            shown: None,
            closes: false,
        };
        let signed = header.sign(&self.genesis, &self.validators[0]);
        Authentic::own(Arc::new(Parcel {
            signed,
            shown: None,
            submissions: submissions.into(),
        }))
    }

    /// A changed copy of a parcel, signed again.
    pub fn edit(&self, parcel: &Authentic, change: impl FnOnce(&mut Parcel)) -> Authentic {
        let mut parcel = Parcel::clone(parcel);
        change(&mut parcel);
        parcel.signed = parcel.signed.header.sign(
            &self.genesis,
            &self.validators[parcel.header().lane.index()],
        );
        Authentic::own(Arc::new(parcel))
    }

    /// A copy of `parcel` that carries a certificate for `earlier`. The certificate has no
    /// signatures.
    pub fn showing(&self, parcel: &Authentic, earlier: &Authentic) -> Authentic {
        self.edit(parcel, |parcel| {
            let (signers, signatures, checkers) = Default::default();
            let acks = Acks {
                signers,
                signatures,
                checkers,
            };
            let shown = Certificate {
                parcel: earlier.hash(),
                acks,
            };
            (parcel.signed.header.shown, parcel.shown) = (Some(shown.hash()), Some(shown));
        })
    }
}

/// Feeds in `beats` heartbeats from each of the first peers, with these round trips. Each heartbeat
/// says that epoch 0 is final there.
pub fn exchange_heartbeats(cx: &mut Context, peers: &mut Peers, round_trips: &[u64], beats: usize) {
    cx.now = cx.now.max(round_trips.iter().copied().max().unwrap_or(0));
    for _ in 0..beats {
        cx.now += cx.tuning.heartbeat_ms;
        for (peer, round_trip) in cx.peers().iter().zip(round_trips) {
            let echo = Some(Echo {
                stamp: cx.now - round_trip,
                held_ms: 0,
            });
            let ping = Ping {
                stamp: 0,
                unix_ms: cx.unix_ms,
                echo,
            };
            let (phase, next_epoch) = (Phase::Serving, Epoch(1));
            peers.on_heartbeat(
                cx,
                peer,
                &Heartbeat {
                    phase,
                    version: 1,
                    next_epoch,
                    has_signed: false,
                    holds_from: Epoch(0),
                    ping,
                    spare_ms: 0,
                    holdup_ms: 0,
                    reach: 0,
                    is_on_trial: false,
                    reaches_all: false,
                    sync_ms: 0,
                    attendance: Vec::new(),
                    holdings: Vec::new(),
                },
            );
        }
        peers.tick(cx, 0);
    }
}

pub fn no_signatures() -> Quorum {
    Quorum {
        signers: ValidatorSet::EMPTY,
        signatures: Vec::new(),
    }
}
