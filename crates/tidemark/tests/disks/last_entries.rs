//! A rescue keeps the entries of the last anchored batches, if its signers' disks hold them in any form.

use std::fs;
use std::num::NonZeroU64;
use std::sync::Arc;

use tidemark_lab::workload::submitter_key;
use tidemark_protocol::Record;
use tidemark_protocol::wire::read_log;
use tidemark_store::{Volumes, Wal};
use tidemark_types::api::Deposit;
use tidemark_types::{
    Claim, Epoch, FinalBatch, Hash, Height, Parcel, ParcelHeader, ProjectId, Receipt, SubmitterId,
    ValidatorId, encode, merkle,
};

use crate::rescue::key_of;
use crate::rig::{Rig, SEED, VALIDATORS, assert_succeeds, until};

/// Stops the mesh once the anchor log and the last two validators have this batch.
async fn stop_after(rig: &Rig, epoch: Epoch) {
    rig.until_final(2, epoch).await;
    rig.until_final(3, epoch).await;
    let anchored = async || rig.client.anchor().header(epoch).await.ok()?;
    until("it to be anchored", anchored).await;
    rig.mesh.kill(&VALIDATORS);
}

/// Has validator 0 leave a parcel with these claims in the first epoch that a rescue would reopen.
async fn leave_a_parcel(rig: &Rig, claims: &[Claim]) -> Epoch {
    let log = rig.client.anchor();
    let last = log.anchor_status().await.unwrap().next.minus(1);
    let last = log.header(last).await.unwrap().unwrap().batch.header;
    leave_a_parcel_in(rig, last.schedule.open[0].epoch, claims).await
}

async fn leave_a_parcel_in(rig: &Rig, epoch: Epoch, claims: &[Claim]) -> Epoch {
    let (log, genesis, lane) = (rig.client.anchor(), rig.client.genesis(), ValidatorId(0));
    let (owner, submitter) = (key_of(rig, lane), submitter_key(SEED, 0));
    let submissions = Vec::from_iter(claims.iter().map(|it| it.sign(genesis, &submitter)));
    let header = ParcelHeader {
        epoch,
        lane,
        height: Height(0),
        previous: Hash::ZERO,
        count: claims.len() as u32,
        root: merkle::Tree::new(&submissions).root(),
        shown: None,
        closes: false,
    };
    let parcel = Parcel {
        signed: header.sign(genesis, &owner),
        shown: None,
        submissions: submissions.into(),
    };
    let deposit = Deposit::new(genesis, &header, &owner).unwrap();
    (log.offer_parcels(&[Arc::new(parcel)], &deposit).await).unwrap();
    header.epoch
}

#[tokio::test]
async fn nothing_is_listed_twice_although_the_only_good_disk_signs_and_does_not_start() {
    let rig = Rig::start_with(|it| (it.epoch_ms, it.limits.late_window) = (6000, 9)).await;
    rig.mesh.kill(&VALIDATORS[..1]);
    let receipt = rig.receipt().await;
    stop_after(&rig, receipt.deadline()).await;
    let lost = &VALIDATORS[..3];
    rig.wipe(lost);
    rig.sign_rescue(VALIDATORS[3], &["--accept-the-risk"]);
    let listed = *receipt.claim();
    let new = Claim {
        hash: Hash::ZERO,
        ..listed
    };
    let reopened = leave_a_parcel(&rig, &[listed, new]).await;
    rig.rescue(&VALIDATORS);

    rig.launch(lost);
    let anchored = async || rig.client.anchor().header(reopened).await.ok()?;
    let header = until("its batch", anchored).await.batch.header;
    assert_eq!(header.entries.count, 1, "only the new vote belongs here");
}

fn place_of(receipt: &Receipt) -> Option<(Epoch, ValidatorId)> {
    match receipt {
        Receipt::Acked { parcel, .. } => Some((parcel.header.epoch, parcel.header.lane)),
        Receipt::Listed { .. } => None,
    }
}

/// Makes a stopped validator's disk look as if it had had only some lanes of an epoch, and no later batch.
fn keep_only_lanes(rig: &Rig, index: u8, epoch: Epoch, is_kept: impl Fn(ValidatorId) -> bool) {
    let (folder, segment_bytes) = (rig.data(index), 16 << 20);
    let archive = Volumes::open(&folder, "batches", NonZeroU64::new(1 << 17).unwrap());
    archive.unwrap().cut(epoch.0).unwrap();
    let node = VALIDATORS[usize::from(index)];
    rig.forget_final_batches(node);
    let network = &rig.client.genesis().hash().to_string()[..8];
    let record = format!("network-{network}.final-before-{epoch}");
    fs::write(rig.mesh.network.config(node).with_file_name(record), "").unwrap();
    let (_, groups) = Wal::open(&folder, segment_bytes).unwrap();
    let records = read_log(groups).unwrap().into_iter();
    let stays =
        |it: &Record| it.epoch() != Some(epoch) || it.lane().is_some_and(|it| is_kept(it.1));
    let group = encode(&Vec::from_iter(records.filter(stays)));
    fs::remove_dir_all(folder.path().join("journal")).unwrap();
    let (mut wal, _) = Wal::open(&folder, segment_bytes).unwrap();
    wal.append(&group, u64::MAX, 0).unwrap();
}

/// Stops a mesh in which only validators 2 and 3 have parcels of an anchored batch, and each has only some.
/// Only validator 1's key folder has its recipe. Returns the receipts of two of its votes.
async fn scatter_a_batch() -> (Rig, [Receipt; 2]) {
    let rig = Rig::start_with(|it| it.epoch_ms = 3000).await;
    // Every receipt now needs the acks of both good disks.
    rig.mesh.kill(&VALIDATORS[..1]);
    // In the first epochs, even a key folder that remembers no batch is up to date.
    rig.until_final(1, Epoch(2)).await;
    let vote_at = async |validator| {
        let submitter = rig.client.submitter(submitter_key(SEED, 0)).await.ok()?;
        let submitter = submitter.preferring(ValidatorId(validator));
        let vote = submitter.sign_another(
            ProjectId(0),
            rig.client.current_epoch(),
            Hash(rand::random()),
        );
        submitter.submit(&[vote]).await.pop()?.ok()
    };
    let in_two_lanes = async || {
        let pair = [vote_at(2).await?, vote_at(3).await?];
        let [(epoch, lane), other] = [place_of(&pair[0])?, place_of(&pair[1])?];
        let are_timely = pair.iter().all(|it| it.claim().epoch == epoch);
        (are_timely && other.0 == epoch && other.1 != lane).then_some((pair, epoch, lane))
    };
    let (receipts, epoch, lane) = until("votes in two lanes", in_two_lanes).await;
    stop_after(&rig, epoch).await;
    rig.wipe_data_folders(&VALIDATORS[..2]);
    keep_only_lanes(&rig, 2, epoch, |it| it == lane);
    keep_only_lanes(&rig, 3, epoch, |it| it != lane);
    (rig, receipts)
}

async fn assert_is_whole_again(rig: &Rig, receipts: &[Receipt; 2]) {
    rig.launch(&VALIDATORS);
    let epoch = receipts[0].claim().epoch;
    let copy = async || rig.server(0).batch_bytes(epoch).await.ok();
    let batch = FinalBatch::from_bytes(&until("its entries", copy).await).unwrap();
    assert!(receipts.iter().all(|it| batch.lists(it.claim())));
}

#[tokio::test]
async fn signers_pool_the_parcels_of_an_anchored_batch_that_none_of_them_can_compute_alone() {
    let (rig, receipts) = scatter_a_batch().await;
    rig.wipe(&VALIDATORS[..2]);
    rig.rescue(&VALIDATORS);
    assert_is_whole_again(&rig, &receipts).await;
}

/// A liar leaves a parcel that the batch did not take, so only the recipe helps. Each signs once.
async fn assert_a_recipe_serves_in_this_order(signers: [usize; 4]) {
    let (rig, receipts) = scatter_a_batch().await;
    let stray = Claim {
        hash: Hash::ZERO,
        ..*receipts[0].claim()
    };
    leave_a_parcel_in(&rig, stray.epoch, &[stray]).await;
    for signer in signers {
        rig.sign_giving_up_what_is_lost(VALIDATORS[signer], &[]);
    }
    assert_succeeds(rig.submit_once_copied(&VALIDATORS, &[]));
    assert_is_whole_again(&rig, &receipts).await;
}

#[tokio::test]
async fn a_recipe_tells_them_from_a_stray_parcel_if_its_holder_signs_first() {
    assert_a_recipe_serves_in_this_order([1, 0, 2, 3]).await;
}

#[tokio::test]
async fn and_if_its_holder_signs_last() {
    assert_a_recipe_serves_in_this_order([2, 3, 0, 1]).await;
}

#[tokio::test]
async fn the_log_keeps_only_the_true_entries_of_a_batch_that_it_has_anchored() {
    let rig = Rig::start_with(|it| it.epoch_ms = 3000).await;
    let epoch = rig.listing(&rig.save().await).await;
    let copy = async || rig.server(0).batch_bytes(epoch).await.ok();
    let batch = FinalBatch::from_bytes(&until("its entries", copy).await).unwrap();
    stop_after(&rig, epoch).await;
    let log = rig.client.anchor();
    log.offer_entries(epoch, &batch.entries).await.unwrap();
    assert!(log.offer_entries(epoch, &Default::default()).await.is_err());
    assert!(
        log.offer_entries(epoch.plus(99), &batch.entries)
            .await
            .is_err()
    );
    let mut header = batch.header().clone();
    let left = log.left_entries(&header).await.unwrap();
    assert_eq!(left, Some(batch.entries));
    header.epoch = epoch.plus(99);
    assert_eq!(log.left_entries(&header).await.unwrap(), None);
}

/// The parcels in a stopped validator's write-ahead log.
fn parcels_of(rig: &Rig, index: u8) -> Vec<Hash> {
    let (_, groups) = Wal::open(&rig.data(index), 16 << 20).unwrap();
    let records = read_log(groups).unwrap().into_iter();
    let parcels = records.flat_map(|it| it.split_era().1.parcels().to_vec());
    parcels.map(|it| it.header().hash()).collect()
}

#[tokio::test]
async fn a_signer_leaves_a_lane_of_over_48_mib_with_the_log_and_another_copies_it() {
    const PARCEL: u32 = 16_384;
    let rig = Rig::start_with(|it| {
        it.limits.parcel_submissions = PARCEL;
        (it.limits.lane_submissions, it.limits.lead_submissions) = (32 * PARCEL, 32 * PARCEL);
    })
    .await;
    stop_after(&rig, Epoch(2)).await;
    // This brings the log up to date, so that the epochs to be reopened are known.
    assert_succeeds(rig.sign_rescue(VALIDATORS[3], &["--accept-the-risk"]));
    let (log, genesis, lane) = (rig.client.anchor(), rig.client.genesis(), ValidatorId(0));
    let last = log.anchor_status().await.unwrap().next.minus(1);
    let last = log.header(last).await.unwrap().unwrap().batch.header;
    let epoch = last.schedule.newest().epoch;
    let claim = Claim {
        project: ProjectId(0),
        epoch,
        submitter: SubmitterId(0),
        hash: Hash::ZERO,
    };
    let submissions = vec![claim.sign(genesis, &submitter_key(SEED, 0)); PARCEL as usize];
    let (root, mut tip) = (merkle::Tree::new(&submissions).root(), Hash::ZERO);
    let (folder, mut bytes) = (rig.data(3), 0);
    let (mut wal, _) = Wal::open(&folder, 16 << 20).unwrap();
    for height in (0..32).map(Height) {
        let header = ParcelHeader {
            epoch,
            lane,
            height,
            previous: tip,
            count: PARCEL,
            root,
            shown: None,
            closes: false,
        };
        let parcel = Parcel {
            signed: header.sign(genesis, &key_of(&rig, lane)),
            shown: None,
            submissions: submissions.clone().into(),
        };
        let group = encode(&vec![Record::Parcel(Arc::new(parcel))]);
        wal.append(&group, u64::MAX, 0).unwrap();
        (tip, bytes) = (header.hash(), bytes + group.len());
    }
    assert!(bytes > 48 << 20);
    drop((wal, folder));

    for signer in [3, 3, 2] {
        assert_succeeds(rig.sign_rescue(VALIDATORS[signer], &["--accept-the-risk"]));
    }
    assert!(parcels_of(&rig, 2).contains(&tip), "the lane's end is lost");
}
