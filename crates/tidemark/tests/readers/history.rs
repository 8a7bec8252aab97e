//! A history of full-sized batches, as if they had been agreed.

use std::process::Command;

use tidemark_store::Archive;
use tidemark_types::files::read_key;
use tidemark_types::{
    Batch, BatchHeader, Claim, Domain, Entries, Entry, Epoch, FinalBatch, Hash, Listing, Paged,
    ProjectId, ProjectResult, Quorum, Schedule, SubmitterId, Totals, ValidatorId,
};

use crate::rig::{PROGRAM, Rig, VALIDATORS, assert_succeeds};

pub const OLD_BATCHES: u64 = 8;
/// As in an epoch of Quarry.
const ENTRIES: u32 = 120_000;
const SUBMITTERS_A_PROJECT: u32 = 60;

/// Starts the mesh again, on disks that hold only the old batches.
pub async fn invent(rig: &Rig) {
    let mut previous = rig.client.genesis().hash();
    let next_batch = |epoch| {
        let batch = batch(rig, Epoch(epoch), previous);
        previous = batch.header().hash();
        batch.to_bytes()
    };
    let batches: Vec<_> = (0..OLD_BATCHES).map(next_batch).collect();

    let nodes: Vec<_> = rig.mesh.network.nodes().collect();
    rig.mesh.kill(&nodes);
    nodes.iter().for_each(|&node| rig.mesh.disk(node).wipe().unwrap());
    for (index, node) in (0..).zip(VALIDATORS) {
        let mut init = Command::new(PROGRAM);
        init.args(["init", "--config"]).arg(rig.mesh.network.config(node));
        assert_succeeds(init.output().unwrap());
        Archive::open(&rig.data(index), "batches").unwrap().append(&batches).unwrap();
    }
    rig.resume(&nodes).await;
}

fn batch(rig: &Rig, epoch: Epoch, previous: Hash) -> FinalBatch {
    let (genesis, hash) = (rig.client.genesis(), Hash::ZERO);
    let entry = |number| {
        let (project, submitter) = (ProjectId(number / SUBMITTERS_A_PROJECT), SubmitterId(number));
        Entry { claim: Claim { project, epoch, submitter, hash }, listing: Listing::Counted }
    };
    let result = |project| ProjectResult {
        project: ProjectId(project),
        hash: Some(hash),
        backers: SUBMITTERS_A_PROJECT,
        submitters: SUBMITTERS_A_PROJECT,
    };
    let entries: Entries = (0..ENTRIES).map(entry).collect();
    let results = Paged::new((0..ENTRIES / SUBMITTERS_A_PROJECT).map(result).collect());
    let mut schedule = Schedule { agreements: epoch.0 + 1, ..Schedule::at_genesis(genesis) };
    schedule.open.iter_mut().for_each(|terms| terms.epoch.0 += epoch.0 + 1);
    let header = BatchHeader {
        handover: None,
        epoch,
        previous,
        results: results.commitment(),
        entries: entries.commitment(),
        totals: Totals::default(),
        digests: genesis.committee().everyone(),
        schedule,
    };
    let sign = |validator: ValidatorId| {
        let config = rig.mesh.network.config(VALIDATORS[validator.index()]);
        let key = read_key(&config.with_file_name("validator.key")).unwrap();
        (validator, key.sign(genesis, Domain::Batch, &header.hash()))
    };
    let signatures = genesis.committee().members().map(sign).collect();
    Batch { header, results, entries }
        .with_signatures(Quorum::gather(genesis, &signatures).unwrap())
}
