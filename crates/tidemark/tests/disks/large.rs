//! A batch as large as lanes full of distinct hashes make it.

use std::process::Command;

use tidemark_store::Archive;
use tidemark_types::files::read_key;
use tidemark_types::{
    Batch, BatchHeader, Claim, Domain, Entries, Entry, Epoch, FinalBatch, Hash, Listing, Paged,
    ProjectId, Quorum, Schedule, SubmitterId, Totals, ValidatorId,
};

use crate::rig::{PROGRAM, Rig, VALIDATORS, assert_succeeds};

/// Ten of the 25 lanes that Quarry's limits allow.
const ENTRIES: u32 = 2_000_000;

/// Epoch 0, as if it had been agreed. Signing and checking each submission would take minutes.
fn large_batch(rig: &Rig) -> FinalBatch {
    let genesis = rig.client.genesis();
    let entry = |number: u32| {
        let mut hash = Hash::ZERO;
        hash.0[..4].copy_from_slice(&number.to_be_bytes());
        let claim =
            Claim { project: ProjectId(0), epoch: Epoch(0), submitter: SubmitterId(0), hash };
        Entry { claim, listing: Listing::Conflict }
    };
    let (results, entries) = (Paged::new(Vec::new()), Entries::from_iter((0..ENTRIES).map(entry)));
    let mut schedule = Schedule { agreements: 1, ..Schedule::at_genesis(genesis) };
    schedule.open.iter_mut().for_each(|terms| terms.epoch = terms.epoch.next());
    let header = BatchHeader {
        handover: None,
        epoch: Epoch(0),
        previous: genesis.hash(),
        results: results.commitment(),
        entries: entries.commitment(),
        totals: Totals { conflict: ENTRIES, ..Totals::default() },
        digests: genesis.committee().members().collect(),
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

#[tokio::test]
async fn a_batch_of_over_64_mib_reaches_a_validator_that_catches_up_and_one_that_is_rescued() {
    let rig = Rig::start().await;
    let bytes = large_batch(&rig).to_bytes();
    assert!(bytes.len() > 64 << 20);

    let nodes: Vec<_> = rig.mesh.network.nodes().collect();
    rig.mesh.kill(&nodes);
    nodes.iter().for_each(|&node| rig.mesh.disk(node).wipe().unwrap());
    for (index, &node) in (0..).zip(&VALIDATORS[..3]) {
        let mut init = Command::new(PROGRAM);
        init.args(["init", "--config"]).arg(rig.mesh.network.config(node));
        assert_succeeds(init.output().unwrap());
        Archive::open(&rig.data(index), "batches").unwrap().append(&[&bytes]).unwrap();
    }
    rig.resume(&nodes).await;
    let late = VALIDATORS[3];
    let holds_it = || {
        let archive = Archive::open(&rig.data(3), "batches").unwrap();
        archive.read(0).unwrap().as_ref() == Some(&bytes)
    };
    rig.save().await;
    rig.mesh.kill(&[late]);
    assert!(holds_it());

    rig.mesh.disk(late).wipe().unwrap();
    assert_succeeds(rig.rescue(late, &["--accept-the-risk", "--from", rig.server(0).url()]));
    assert!(holds_it());
}
