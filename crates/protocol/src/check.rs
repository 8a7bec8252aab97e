//! The checks of a parcel that need no other parcel. They run on the workers.
//!
//! There are two. The first finds a parcel *authentic*: its owner signed its header, its contents
//! are those that the header commits to, and the acks that it shows are genuine. Every validator
//! does that for every parcel. The second checks the submitters' signatures. That is far more work,
//! and a validator does it only when it has to: see [`intake`](crate::epoch).

use std::sync::Arc;

use tidemark_types::{Checks, Epoch, Genesis, Hash, Invalid, Parcel, Registry, ValidatorId};

use crate::message::Pull;

/// A parcel that has passed the first check. It may yet hold a forged submission.
#[derive(Clone)]
pub(crate) struct Authentic {
    parcel: Arc<Parcel>,
    hash: Hash,
}

impl Authentic {
    /// Vouches for a parcel that this validator packed, or read from its own write-ahead log.
    pub fn own(parcel: Arc<Parcel>) -> Self {
        Self {
            hash: parcel.header().hash(),
            parcel,
        }
    }

    pub fn hash(&self) -> Hash {
        self.hash
    }

    pub fn shared(&self) -> Arc<Parcel> {
        self.parcel.clone()
    }
}

impl std::ops::Deref for Authentic {
    type Target = Parcel;

    fn deref(&self) -> &Parcel {
        &self.parcel
    }
}

/// A parcel, and which of its submitters' signatures to check.
pub(crate) struct Unchecked {
    pub parcel: Arc<Parcel>,
    /// Places in the parcel. A copy of a submission that is known to be genuine needs no check.
    pub signatures: Vec<u32>,
    /// The registry of the parcel's epoch, by which all its submissions are judged, late ones too.
    pub registry: Arc<Registry>,
}

/// Why parcels are being checked.
#[derive(Clone, Copy)]
pub(crate) enum Purpose {
    /// Their owner pushed them. Their submissions are checked too if `in_full`.
    Push { in_full: bool },
    /// They answer this pull, which has been moved on to where the answer ends.
    Pull(Pull),
    /// They are held already, and only their submissions are left to check.
    Audit,
}

/// Parcels that stand or fall together.
pub(crate) struct Task<P = Vec<Unchecked>> {
    /// The peer that is to blame if they fail, and whose turn on the workers they take.
    pub from: ValidatorId,
    pub epoch: Epoch,
    pub purpose: Purpose,
    pub parcels: P,
}

/// A task that has been done.
pub(crate) struct Checked {
    pub task: Task<Vec<Arc<Parcel>>>,
    /// The same parcels, if they passed.
    pub passed: Option<Vec<Authentic>>,
}

/// Which kind of job a task is done in. Small tasks share one, and a large task has its own.
#[derive(Clone, Copy)]
pub(crate) enum Track {
    Light,
    Heavy,
}

impl Task {
    /// About how much work it is, in signature checks.
    pub fn weight(&self) -> usize {
        let weight = |it: &Unchecked| 8 + it.signatures.len() + it.parcel.submissions.len() / 16;
        1 + self.parcels.iter().map(weight).sum::<usize>()
    }

    /// How many submissions it keeps in memory that no lane holds yet. A header counts as two.
    pub fn size(&self) -> usize {
        let size = |it: &Unchecked| 2 + it.parcel.submissions.len();
        if matches!(self.purpose, Purpose::Audit) {
            0
        } else {
            self.parcels.iter().map(size).sum()
        }
    }
}

/// Does tasks together, which is much cheaper, and apart only if that fails.
pub(crate) fn run(genesis: &Genesis, tasks: Vec<Task>) -> Vec<Checked> {
    let (all_pass, alone) = (check(genesis, &tasks).is_ok(), tasks.len() == 1);
    let judge = |task: Task| {
        let passes = all_pass || !alone && check(genesis, std::slice::from_ref(&task)).is_ok();
        let Task {
            from,
            epoch,
            purpose,
            parcels,
        } = task;
        let parcels: Vec<_> = parcels.into_iter().map(|it| it.parcel).collect();
        let passed = passes.then(|| parcels.iter().cloned().map(Authentic::own).collect());
        Checked {
            task: Task {
                from,
                epoch,
                purpose,
                parcels,
            },
            passed,
        }
    };
    tasks.into_iter().map(judge).collect()
}

fn check(genesis: &Genesis, tasks: &[Task]) -> Result<(), Invalid> {
    let mut checks = Checks::new(genesis);
    for task in tasks {
        for Unchecked {
            parcel,
            signatures,
            registry,
        } in &task.parcels
        {
            if !matches!(task.purpose, Purpose::Audit) {
                authenticate(genesis, registry, parcel, &mut checks)?;
            }
            for &place in signatures {
                parcel.submissions[place as usize].check(registry, &mut checks)?;
            }
        }
    }
    checks.all_pass().then_some(()).ok_or(Invalid::Signature)
}

fn authenticate(
    genesis: &Genesis,
    registry: &Registry,
    parcel: &Parcel,
    checks: &mut Checks,
) -> Result<(), Invalid> {
    let is_allowed = |claim: tidemark_types::Claim| {
        registry.signer(&claim).is_ok() && claim.window(genesis).contains(&parcel.header().epoch)
    };
    if !parcel.matches_header() || !parcel.submissions.iter().all(|it| is_allowed(it.claim)) {
        return Err(Invalid::Contents);
    }
    parcel.signed.check(genesis, checks)?;
    parcel
        .shown
        .iter()
        .try_for_each(|shown| shown.acks.check(genesis, shown.parcel, checks))
}
