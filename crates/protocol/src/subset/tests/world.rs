//! A model of the lag from cutoff to anchor log: the real subset among 25 validators, on the round
//! trips of `data/world-rtt.csv`, with no payloads.

use std::collections::BTreeMap;
use std::thread;

use tidemark_types::{Committee, ValidatorId, ValidatorSet, meter};

use super::mesh::{Mesh, Network, Time};
use crate::subset::{ChosenSubset, Hint};

const GRACE: Time = 50;
const PER_MESSAGE: Time = 2;
/// The anchor log stands beside this validator.
const ANCHOR: ValidatorId = ValidatorId(0);

#[derive(Clone)]
pub struct World {
    committee: Committee,
    round_trips: Vec<Vec<Time>>,
    /// By sender.
    pub lateness: Vec<Time>,
}

/// How an epoch went.
pub struct Played {
    pub favourite: ValidatorId,
    pub outcome: ChosenSubset,
    /// When the batch reached the anchor log.
    pub lag: Time,
    /// When each honest validator had the final batch.
    pub finals: BTreeMap<ValidatorId, Time>,
}

impl World {
    pub fn new(committee: Committee) -> Self {
        let row = |line: &str| {
            line.split(',')
                .skip(1)
                .map(|ms| ms.parse().unwrap())
                .collect()
        };
        let table = include_str!("../../../../../data/world-rtt.csv");
        let round_trips = table.lines().skip(1).map(row).collect();
        Self {
            committee,
            round_trips,
            lateness: vec![0; committee.size()],
        }
    }

    fn hop(&self, from: ValidatorId, to: ValidatorId) -> Time {
        let region = |validator: ValidatorId| validator.index() % self.round_trips.len();
        self.round_trips[region(from)][region(to)] / 2 + PER_MESSAGE + self.lateness[from.index()]
    }

    /// When what each validator sent at its time reaches `to`, earliest first.
    pub fn arrivals(&self, sent: &[(ValidatorId, Time)], to: ValidatorId) -> Vec<Time> {
        let mut times: Vec<_> = sent
            .iter()
            .map(|(from, at)| at + self.hop(*from, to))
            .collect();
        times.sort_unstable();
        times
    }

    /// When a validator seals its digest, if only `closing` close their lanes.
    pub fn seals(&self, id: ValidatorId, closing: ValidatorSet) -> Time {
        let closed = self.arrivals(&Vec::from_iter(closing.iter().map(|id| (id, 0))), id);
        let all_closed = closed
            .get(self.committee.size() - 1)
            .copied()
            .unwrap_or(Time::MAX);
        all_closed.min(closed[self.committee.quorum() - 1] + GRACE)
    }

    /// Plays an epoch in which only the honest validators sign.
    pub fn play(&self, mesh: &mut Mesh<impl Network>, favourite: ValidatorId) -> Played {
        let outcome = mesh.run();
        let signatures = mesh.signatures(&outcome);
        let is_final = |id| self.arrivals(&signatures, id)[self.committee.quorum() - 1];
        let finals = BTreeMap::from_iter(signatures.iter().map(|(id, _)| (*id, is_final(*id))));
        let lag = finals
            .iter()
            .map(|(id, at)| at + self.hop(*id, ANCHOR))
            .min()
            .unwrap();
        Played {
            favourite,
            outcome,
            lag,
            finals,
        }
    }

    /// A validator's round trip to its nearest quorum, if only `answering` answer its heartbeats.
    pub fn distance(&self, id: ValidatorId, answering: ValidatorSet) -> Time {
        let round_trips = answering
            .iter()
            .map(|peer| self.hop(id, peer) + self.hop(peer, id));
        let mut round_trips = Vec::from_iter(round_trips);
        round_trips.sort_unstable();
        round_trips[self.committee.quorum() - 1]
    }

    /// What an honest validator says of the `last` epoch, if only `answering` answer its heartbeats.
    pub fn hint(&self, id: ValidatorId, last: &Played, answering: ValidatorSet) -> Option<Hint> {
        Some(Hint {
            favourite: Some(last.favourite),
            lag_ms: *last.finals.get(&id)? as u32,
            distance_ms: self.distance(id, answering) as u32,
        })
    }
}

impl Network for World {
    fn delay(&mut self, _: Time, from: ValidatorId, to: ValidatorId) -> Option<Time> {
        Some(self.hop(from, to))
    }
}

/// Maps `inputs` on a few threads.
pub fn in_parallel<I: Sync, O: Send>(inputs: &[I], work: impl Fn(&I) -> O + Sync) -> Vec<O> {
    const THREADS: usize = 4;
    let work = |chunk: &[I]| {
        meter::remember_valid_signatures();
        Vec::from_iter(chunk.iter().map(&work))
    };
    thread::scope(|scope| {
        let chunks = inputs.chunks(inputs.len().div_ceil(THREADS));
        let threads = Vec::from_iter(chunks.map(|chunk| scope.spawn(|| work(chunk))));
        threads
            .into_iter()
            .flat_map(|thread| thread.join().unwrap())
            .collect()
    })
}

/// The median and the worst of some lags.
pub fn median_and_worst(lags: &[Time]) -> (Time, Time) {
    let mut lags = lags.to_vec();
    lags.sort_unstable();
    (lags[lags.len() / 2], lags[lags.len() - 1])
}
