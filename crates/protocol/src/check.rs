//! The checks of a parcel that need no other parcel. They run on worker threads.
//!
//! There are two checks. The first shows that a parcel is *authentic*: its owner signed its header,
//! its contents match the header, and any certificate that it carries is genuine. Every validator
//! makes this check of every parcel. The second verifies the submitters' signatures, and a claim that
//! the registry does not allow counts as forged. That is far more work, so a validator does it only
//! when it has to: see `epoch/intake.rs`.

use std::sync::Arc;

use tidemark_types::{
    BundleView, Catalogue, Certificate, Checks, Epoch, Genesis, Hash, Invalid, Parcel, Registry,
    ValidatorId,
};

use crate::message::Pull;

/// A parcel that is known to be authentic. It may still hold a forged submission.
#[derive(Clone)]
pub(crate) struct Authentic {
    parcel: Arc<Parcel>,
    hash: Hash,
}

impl Authentic {
    /// Marks a parcel as authentic without checking it. This is for parcels that this validator
    /// packed or read from its own write-ahead log, and for those that have just passed their
    /// check.
    pub fn own(parcel: Arc<Parcel>) -> Self {
        Self {
            hash: parcel.header().hash(),
            parcel,
        }
    }

    pub fn hash(&self) -> Hash {
        self.hash
    }

    /// Stores its snapshots in a catalogue, and lets go of its own copies.
    pub fn number(&mut self, catalogue: &mut Catalogue) {
        self.parcel = Arc::new(Parcel {
            signed: self.signed,
            shown: self.shown.clone(),
            submissions: self.submissions.numbered(catalogue),
        });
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
    /// The number of each bundle to check. A copy of a bundle that is already known to
    /// be genuine is left out.
    pub signatures: Vec<u32>,
    /// The registry of the parcel's epoch, by which all its submissions are judged, late ones too.
    pub registry: Arc<Registry>,
}

impl Unchecked {
    pub fn bundles_to_check(&self) -> impl Iterator<Item = BundleView<'_>> + Clone {
        (self.signatures.iter()).map(|&number| self.parcel.submissions.bundle(number))
    }

    /// Whether the submitters' signatures in an authentic parcel are genuine.
    pub fn passes_recheck(self, genesis: &Genesis) -> bool {
        let header = *self.parcel.header();
        let recheck = Task {
            from: header.lane,
            epoch: header.epoch,
            purpose: Purpose::Recheck,
            parcels: vec![self],
        };
        check(genesis, &[recheck]).is_ok()
    }
}

/// Why parcels are being checked.
#[derive(Clone)]
pub(crate) enum Purpose {
    /// Their owner pushed them. If `in_full` is set, the submitters' signatures are checked too.
    Push { in_full: bool },
    /// They answer a pull. Its `from` has been advanced to the height at which the answer ends.
    Pull(Pull),
    /// The same, for a pull that is part of a haul. If there is a certificate, it covers the parcels
    /// up to the one with this hash, and is checked in place of their submitters' signatures.
    Haul(Pull, Option<Box<(Hash, Certificate)>>),
    /// They are already held, and only their submitters' signatures remain to be checked.
    Recheck,
}

/// Parcels that are checked together, and that pass or fail together.
pub(crate) struct Task<P = Vec<Unchecked>> {
    /// The peer that sent them. It is blamed if they fail, and they wait in its queue.
    pub from: ValidatorId,
    pub epoch: Epoch,
    pub purpose: Purpose,
    pub parcels: P,
}

/// A finished task, and its result.
pub(crate) struct Checked {
    pub task: Task<Vec<Arc<Parcel>>>,
    /// The same parcels, if they passed.
    pub passed: Option<Vec<Authentic>>,
}

/// The kind of job in which a task runs. Small tasks share a light job, and a large task or a peer's
/// backlog gets a heavy job to itself.
#[derive(Clone, Copy)]
pub(crate) enum Track {
    Light,
    Heavy,
}

impl Task {
    /// Roughly how much work the task is, counted in signature checks.
    pub fn weight(&self) -> usize {
        let weight = |it: &Unchecked| 8 + it.signatures.len() + it.parcel.submissions.len() / 16;
        1 + self.parcels.iter().map(weight).sum::<usize>()
    }

    /// The memory that the task holds and no lane does, counted in submissions. A parcel's header
    /// counts as two.
    pub fn size(&self) -> usize {
        let size = |it: &Unchecked| 2 + it.parcel.submissions.len();
        if matches!(self.purpose, Purpose::Recheck) {
            0
        } else {
            self.parcels.iter().map(size).sum()
        }
    }
}

/// Verifies all the tasks in one batch, which is much cheaper. Only if that fails are they verified
/// one by one.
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
        checks.set_era(genesis.lanes_of(task.epoch));
        if let Purpose::Haul(_, Some(cover)) = &task.purpose {
            let Certificate { parcel, acks } = &cover.1;
            acks.check(genesis, *parcel, &mut checks)?;
        }
        for unchecked @ Unchecked {
            parcel, registry, ..
        } in &task.parcels
        {
            if !matches!(task.purpose, Purpose::Recheck) {
                authenticate(genesis, parcel, &mut checks)?;
            }
            registry.prefetch(unchecked.bundles_to_check().map(BundleView::submitter));
            for bundle in unchecked.bundles_to_check() {
                bundle.to_bundle().check(registry, &mut checks)?;
            }
        }
    }
    checks.all_pass().then_some(()).ok_or(Invalid::Signature)
}

fn authenticate(genesis: &Genesis, parcel: &Parcel, checks: &mut Checks) -> Result<(), Invalid> {
    if !parcel.matches_header() || !parcel.is_in_time(genesis) {
        return Err(Invalid::Contents);
    }
    parcel.signed.check(genesis, checks)?;
    parcel
        .shown
        .iter()
        .try_for_each(|shown| shown.acks.check(genesis, shown.parcel, checks))
}
