//! Peers' parcels, on their way through the signature checks.
//!
//! Each peer has a bounded queue of its own, and the queues are served in turn, so that a peer that
//! floods delays only itself. Small deliveries from all peers are checked as one batch, which is
//! much cheaper; large ones go singly, on other threads, so that the small never wait behind them.

use std::collections::VecDeque;
use std::sync::Arc;

use tidemark_types::{
    Checks, Domain, Epoch, Genesis, Hash, Invalid, Parcel, ValidatorId, ValidatorSet,
};

use crate::Pull;
use crate::context::Context;
use crate::job::Work;

/// The most that one peer adds to a shared batch, in signatures.
const LIGHT: usize = 512;

/// A parcel that keeps every rule that can be checked without its ancestors.
#[derive(Clone)]
pub(crate) struct Verified {
    parcel: Arc<Parcel>,
    hash: Hash,
}

impl Verified {
    /// Vouches for a parcel that this validator packed from checked submissions, or read from its own journal.
    pub fn own(parcel: Arc<Parcel>) -> Self {
        Self { hash: parcel.header().hash(), parcel }
    }

    pub fn hash(&self) -> Hash {
        self.hash
    }

    pub fn shared(&self) -> Arc<Parcel> {
        self.parcel.clone()
    }
}

impl std::ops::Deref for Verified {
    type Target = Parcel;

    fn deref(&self) -> &Parcel {
        &self.parcel
    }
}

/// A parcel as it came.
pub(crate) struct Unchecked {
    pub parcel: Arc<Parcel>,
    /// For each submission, whether a verified copy with the very same signature is held.
    pub known: Vec<bool>,
}

/// Parcels that came in one message.
pub(crate) struct Delivery<P = Vec<Unchecked>> {
    pub from: ValidatorId,
    pub epoch: Epoch,
    /// The pull that they answer, moved on to where the answer ends; none for a push.
    pub pull: Option<Pull>,
    pub parcels: P,
}

/// A delivery after its checks.
pub(crate) type Checked = Delivery<Result<Vec<Verified>, Invalid>>;

/// Roughly how many signatures there are in so many parcels, with so many submissions in all.
pub(crate) fn weight(parcels: usize, submissions: usize) -> usize {
    8 * parcels + submissions
}

impl Delivery {
    fn weight(&self) -> usize {
        1 + self.parcels.iter().map(|it| weight(1, it.parcel.submissions.len())).sum::<usize>()
    }
}

/// Which kind of job a delivery is checked in.
#[derive(Clone, Copy)]
pub(crate) enum Track {
    Light,
    Heavy,
}

pub(crate) struct Inbox {
    queues: Vec<Queue>,
    /// Peers with a delivery in a running job. Their next must wait, to keep their order.
    busy: ValidatorSet,
    /// When the next shared batch has waited long enough for company, if anything is queued.
    gathered: Option<u64>,
    light_running: bool,
    heavy_slots: usize,
    /// The peer whose turn it is on the heavy track.
    turn: usize,
}

#[derive(Default)]
struct Queue {
    /// Each with the time at which it came.
    deliveries: VecDeque<(u64, Delivery)>,
    weight: usize,
    /// When the delivery that was taken last had come.
    taken: u64,
}

impl Queue {
    fn pop_if(&mut self, take: impl FnOnce(usize) -> bool) -> Option<Delivery> {
        let (came, delivery) = self.deliveries.pop_front_if(|(_, first)| take(first.weight()))?;
        self.taken = came;
        self.weight -= delivery.weight();
        Some(delivery)
    }
}

impl Inbox {
    pub fn new(cx: &Context, workers: usize) -> Self {
        Self {
            queues: cx.committee().members().map(|_| Queue::default()).collect(),
            busy: ValidatorSet::EMPTY,
            gathered: None,
            light_running: false,
            heavy_slots: workers.saturating_sub(1).max(1),
            turn: 0,
        }
    }

    /// Queues a delivery, or drops it if its sender is further ahead than an honest lane can get.
    pub fn push(&mut self, cx: &Context, delivery: Option<Delivery>) {
        let Some(delivery) = delivery else { return };
        let queue = &mut self.queues[delivery.from.index()];
        if queue.weight
            <= 2 * cx.limits().lead_submissions as usize + super::repair::PULL_SUBMISSIONS
        {
            // Parcels of one beat come close together. But everyone waits on a closing or pulled one.
            let urgent = delivery.pull.is_some()
                || delivery.parcels.iter().any(|it| it.parcel.header().closes);
            let at = cx.now + if urgent { 0 } else { cx.gather_ms() };
            self.gathered = Some(self.gathered.map_or(at, |earlier| earlier.min(at)));
            queue.weight += delivery.weight();
            queue.deliveries.push_back((cx.now, delivery));
        }
    }

    /// The peers of whom something is still being checked.
    pub fn pending(&self) -> ValidatorSet {
        self.busy
            | self
                .queues
                .iter()
                .filter_map(|queue| Some(queue.deliveries.front()?.1.from))
                .collect()
    }

    /// How long parcels have waited, from more peers than can be flooding us on purpose.
    pub fn backlog_ms(&self, cx: &Context) -> u64 {
        let oldest = |peer: ValidatorId| match &self.queues[peer.index()] {
            queue if self.busy.contains(peer) => Some(queue.taken),
            queue => queue.deliveries.front().map(|(came, _)| *came),
        };
        let mut arrivals: Vec<_> = cx.peers().iter().filter_map(oldest).collect();
        arrivals.sort_unstable();
        arrivals.get(cx.committee().faults()).map_or(0, |came| cx.now - came)
    }

    /// Starts whatever jobs there is room for.
    pub fn dispatch(&mut self, cx: &mut Context) {
        if !self.light_running && self.gathered.is_some_and(|at| cx.due(at)) {
            let mut batch = Vec::new();
            for peer in (cx.peers() - self.busy).iter() {
                let mut room = LIGHT;
                while let Some(delivery) = self.queues[peer.index()].pop_if(|weight| weight <= room)
                {
                    room -= delivery.weight();
                    self.busy.insert(peer);
                    batch.push(delivery);
                }
            }
            if self.queues.iter().all(|queue| queue.deliveries.is_empty()) {
                self.gathered = None;
            }
            if !batch.is_empty() {
                self.light_running = true;
                cx.start(Work::CheckParcels(Track::Light, batch));
            }
        }
        let (first, size) = (self.turn, self.queues.len());
        for index in (first..size).chain(0..first) {
            if self.heavy_slots > 0
                && !self.busy.contains(ValidatorId(index as u8))
                && let Some(delivery) = self.queues[index].pop_if(|weight| weight > LIGHT)
            {
                self.heavy_slots -= 1;
                self.busy.insert(delivery.from);
                self.turn = (index + 1) % size;
                cx.start(Work::CheckParcels(Track::Heavy, vec![delivery]));
            }
        }
    }

    pub fn finished(&mut self, track: Track, checked: &[Checked]) {
        self.busy = self.busy - checked.iter().map(|delivery| delivery.from).collect();
        match track {
            Track::Light => self.light_running = false,
            Track::Heavy => self.heavy_slots += 1,
        }
    }
}

/// Checks deliveries together, and apart only if that fails.
pub(crate) fn check(genesis: &Genesis, deliveries: Vec<Delivery>) -> Vec<Checked> {
    let together = check_parcels(genesis, deliveries.iter().flat_map(|delivery| &delivery.parcels));
    let alone = deliveries.len() == 1;
    let judge = |Delivery { from, epoch, pull, parcels }: Delivery| {
        let verdict =
            if together.is_ok() || alone { together } else { check_parcels(genesis, &parcels) };
        let verify = |Unchecked { parcel, .. }| Verified { hash: parcel.header().hash(), parcel };
        Delivery {
            from,
            epoch,
            pull,
            parcels: verdict.map(|()| parcels.into_iter().map(verify).collect()),
        }
    };
    deliveries.into_iter().map(judge).collect()
}

fn check_parcels<'a>(
    genesis: &Genesis,
    parcels: impl IntoIterator<Item = &'a Unchecked>,
) -> Result<(), Invalid> {
    let mut checks = Checks::new(genesis);
    for Unchecked { parcel, known } in parcels {
        if !parcel.matches_header() {
            return Err(Invalid::Contents);
        }
        parcel.signed.check(genesis, &mut checks)?;
        if let Some(shown) = &parcel.shown {
            shown.acks.check(genesis, Domain::Ack, shown.parcel, &mut checks)?;
        }
        for (submission, known) in parcel.submissions.iter().zip(known) {
            let claim = &submission.claim;
            if !genesis.has_project(claim.project)
                || !claim.window(genesis).contains(&parcel.header().epoch)
            {
                return Err(Invalid::Contents);
            }
            if !known {
                submission.check(genesis, &mut checks)?;
            }
        }
    }
    checks.all_pass().then_some(()).ok_or(Invalid::Signature)
}
