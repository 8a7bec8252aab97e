//! A history of full-sized batches, as if they had been agreed.

use tidemark_types::{
    Claim, Entry, Epoch, Hash, Listing, ProjectId, ProjectResult, SubmitterId, Totals,
};

use crate::invented::{self, Contents};
use crate::rig::{Rig, VALIDATORS};

pub const OLD_BATCHES: u64 = 8;
/// As in an epoch of Quarry.
const ENTRIES: u32 = 120_000;
const SUBMITTERS_A_PROJECT: u32 = 60;

/// Starts the mesh again, on disks that hold only the old batches.
pub async fn invent(rig: &Rig) {
    let mut previous = rig.client.genesis().hash();
    let next_batch = |epoch| {
        let batch = invented::batch(rig, Epoch(epoch), previous, contents(Epoch(epoch)));
        previous = batch.header().hash();
        batch.to_bytes()
    };
    let batches: Vec<_> = (0..OLD_BATCHES).map(next_batch).collect();
    invented::restart_with(rig, &batches, VALIDATORS.len()).await;
}

fn contents(epoch: Epoch) -> Contents {
    let hash = Hash::ZERO;
    let entry = |number| {
        let (project, submitter) = (
            ProjectId(number / SUBMITTERS_A_PROJECT),
            SubmitterId(number),
        );
        Entry {
            claim: Claim {
                project,
                epoch,
                submitter,
                hash,
            },
            listing: Listing::Counted,
        }
    };
    let result = |project| ProjectResult {
        project: ProjectId(project),
        hash: Some(hash),
        backers: SUBMITTERS_A_PROJECT,
        submitters: SUBMITTERS_A_PROJECT,
    };
    Contents {
        entries: (0..ENTRIES).map(entry).collect(),
        results: (0..ENTRIES / SUBMITTERS_A_PROJECT).map(result).collect(),
        totals: Totals::default(),
    }
}
