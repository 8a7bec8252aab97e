//! Work too heavy for the thread that votes. A job reads nothing but what it carries.

use std::sync::Arc;

use tidemark_types::{Batch, FinalBatch, Genesis, Invalid, ValidatorId};

use crate::desk::{self, Waiter};
use crate::lane::inbox::{self, Checked, Delivery, Track};
use crate::reduce::Reduction;

/// Something to compute on another thread.
pub struct Job {
    genesis: Arc<Genesis>,
    work: Work,
}

pub(crate) enum Work {
    CheckSubmissions(Vec<Waiter>),
    CheckParcels(Track, Vec<Delivery>),
    CheckBatches(ValidatorId, Vec<Vec<u8>>),
    Reduce(Box<Reduction>),
    Audit(Vec<inbox::Verified>),
}

/// What a job computed. Only running the job can make one.
pub struct Done(pub(crate) Finding);

pub(crate) enum Finding {
    Submissions { genuine: Vec<Waiter>, forged: Vec<Waiter> },
    Parcels(Track, Vec<Checked>),
    Audited,
    Batches(ValidatorId, Result<Vec<FinalBatch>, Invalid>),
    Reduced { batch: Box<Batch>, forked: bool },
}

impl Job {
    /// Does the work.
    pub fn run(self) -> Done {
        let genesis = &self.genesis;
        Done(match self.work {
            Work::CheckSubmissions(waiters) => {
                let (genuine, forged) = desk::sift(genesis, waiters);
                Finding::Submissions { genuine, forged }
            }
            Work::CheckParcels(track, deliveries) => {
                Finding::Parcels(track, inbox::check(genesis, deliveries))
            }
            Work::CheckBatches(peer, batches) => Finding::Batches(
                peer,
                batches.iter().map(|bytes| FinalBatch::from_untrusted(genesis, bytes)).collect(),
            ),
            Work::Audit(parcels) => {
                inbox::audit(genesis, parcels.iter());
                Finding::Audited
            }
            Work::Reduce(reduction) => {
                let (batch, forked) = reduction.run(genesis);
                Finding::Reduced { batch: Box::new(batch), forked }
            }
        })
    }
}

impl crate::context::Context {
    pub(crate) fn start(&mut self, work: Work) {
        self.out.jobs.push(Job { genesis: self.genesis.clone(), work });
    }
}

impl std::fmt::Debug for Job {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match &self.work {
            Work::CheckSubmissions(waiters) => write!(f, "check {} submissions", waiters.len()),
            Work::CheckParcels(_, deliveries) => {
                write!(f, "check {} deliveries of parcels", deliveries.len())
            }
            Work::CheckBatches(peer, batches) => {
                write!(f, "check {} batches from {peer}", batches.len())
            }
            Work::Audit(_) => write!(f, "audit"),
            Work::Reduce(_) => write!(f, "reduce"),
        }
    }
}

impl std::fmt::Debug for Done {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(match self.0 {
            Finding::Submissions { .. } => "submissions checked",
            Finding::Parcels(..) => "parcels checked",
            Finding::Batches(..) => "batches checked",
            Finding::Audited => "audited",
            Finding::Reduced { .. } => "reduced",
        })
    }
}
