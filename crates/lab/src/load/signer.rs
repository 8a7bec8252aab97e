//! Signs requests ahead of their time.

use std::sync::Arc;

use foldhash::HashMap;
use tidemark_client::Suspects;
use tidemark_types::{Claim, Hash, SecretKey, Submission, SubmitterId};
use tokio::sync::mpsc;

use super::Plan;
use super::planner::Request;
use crate::workload::submitter_key;

/// A request that is ready to go.
pub(super) struct Signed {
    pub request: Request,
    pub submissions: Vec<Submission>,
    /// What its submitter, and nobody else, has learned of the validators.
    pub suspects: Arc<Suspects>,
}

pub(super) fn run(
    plan: &Plan,
    mut unsigned: mpsc::Receiver<Vec<Request>>,
    sender: &mpsc::Sender<Vec<Signed>>,
) {
    let mut submitters = HashMap::<SubmitterId, (Box<SecretKey>, Arc<Suspects>)>::default();
    let mut sign = |request: Request| {
        let (key, suspects) = submitters.entry(request.submitter).or_insert_with(|| {
            (Box::new(submitter_key(plan.seed, request.submitter.0)), Arc::default())
        });
        let submissions = request.claims.iter().map(|&(claim, forged)| {
            // A real signature on something else costs a validator a whole check to reject.
            let signed = if forged { Claim { hash: Hash::ZERO, ..claim } } else { claim };
            Submission { claim, signature: signed.sign(&plan.genesis, key).signature }
        });
        Signed { submissions: submissions.collect(), suspects: suspects.clone(), request }
    };
    while let Some(slice) = unsigned.blocking_recv() {
        if sender.blocking_send(slice.into_iter().map(&mut sign).collect()).is_err() {
            return;
        }
    }
}
