//! A sector that cannot be read keeps no server from starting, and costs none of the bytes on its disk.

use std::ffi::OsString;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::process::Command;

use tidemark_lab::mesh::Node;
use tidemark_types::Epoch;
use tidemark_types::api::{State, Status};

use crate::attestations::change_the_coin;
use crate::away::compile;
use crate::rig::{PROGRAM, Rig, VALIDATORS, assert_succeeds, until};

/// Fails every read of the byte `BAD_BYTE` of the file `BAD_FILE`.
pub const BAD_SECTOR: &str = r#"
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static int fails(int file, long offset, long size) {
    struct stat about;
    long bad = atol(getenv("BAD_BYTE"));
    return !fstat(file, &about) && S_ISREG(about.st_mode) && about.st_ino == atol(getenv("BAD_FILE"))
        && offset <= bad && bad < offset + size;
}
ssize_t pread64(int file, void *into, size_t size, long offset) {
    return fails(file, offset, size) ? errno = EIO, -1 : syscall(SYS_pread64, file, into, size, offset);
}
ssize_t read(int file, void *into, size_t size) {
    return fails(file, lseek(file, 0, SEEK_CUR), size) ? errno = EIO, -1 : syscall(SYS_read, file, into, size);
}"#;

/// The environment in which a program cannot read what is now the last byte of this file.
fn unable_to_read(rig: &Rig, node: Node, file: &str) -> [(&'static str, OsString); 3] {
    let about = fs::metadata(rig.mesh.network.disk(node).join(file)).unwrap();
    [
        ("LD_PRELOAD", compile(rig, BAD_SECTOR).into()),
        ("BAD_FILE", about.ino().to_string().into()),
        ("BAD_BYTE", (about.len() - 1).to_string().into()),
    ]
}

/// Restarts a server that cannot read the last byte of this file, and returns what the file held.
fn restart_unable_to_read(rig: &Rig, node: Node, file: &str) -> Vec<u8> {
    rig.mesh.kill(&[node]);
    let bytes = fs::read(rig.mesh.network.disk(node).join(file)).unwrap();
    let settings = unable_to_read(rig, node, file);
    let settings = settings.each_ref().map(|(name, it)| (*name, it.as_ref()));
    rig.mesh.launch_with(node, &settings).unwrap();
    bytes
}

#[tokio::test]
async fn a_last_batch_that_cannot_be_read_is_copied_from_the_others_and_left_in_place() {
    for node in [VALIDATORS[0], Node::Anchor] {
        let rig = Rig::start().await;
        rig.expect_kept(&rig.save().await).await;
        until("some batches", async || {
            (rig.anchored().await.len() > 3).then_some(())
        })
        .await;
        // A quiet restart completes any append that the first kill tore.
        rig.mesh.kill(&VALIDATORS);
        rig.mesh.kill(&[Node::Anchor]);
        rig.launch(&[node]);
        until("its start", async || {
            rig.mesh.get(node, "/livez").await.ok()
        })
        .await;
        rig.mesh.kill(&[node]);
        let others = VALIDATORS.into_iter().chain([Node::Anchor]);
        rig.launch(&Vec::from_iter(others.filter(|it| *it != node)));
        rig.until_ready(VALIDATORS[1]).await;
        rig.until_final(1, rig.client.current_epoch()).await;

        let before = restart_unable_to_read(&rig, node, "batches.records");
        until("it to be ready", async || {
            rig.mesh.get(node, "/readyz").await.ok()
        })
        .await;
        for epoch in 0..=rig.client.current_epoch().0 {
            let route = format!("/v1/batches/{epoch}");
            until("each batch", async || rig.mesh.get(node, &route).await.ok()).await;
        }
        let after = fs::read(rig.mesh.network.disk(node).join("batches.records"));
        assert!(after.unwrap().starts_with(&before));
    }
}

#[tokio::test]
async fn a_write_ahead_log_with_a_bad_sector_is_set_aside_only_while_a_quorum_votes_without_it() {
    const SEGMENT: &str = "00000000000000000000.segment";
    let (rig, node) = (Rig::start().await, VALIDATORS[0]);
    let receipt = rig.save().await;
    let aside = rig.mesh.network.disk(node).join("journal.unreadable-1");
    rig.mesh.kill(&[VALIDATORS[1]]);
    restart_unable_to_read(&rig, node, &format!("journal/{SEGMENT}"));
    let has_stopped = async || {
        rig.log(node)
            .contains("check the disk and start again")
            .then_some(())
    };
    until("it to stop", has_stopped).await;
    assert!(!aside.exists());

    rig.launch(&[VALIDATORS[1]]);
    for &other in &VALIDATORS[1..] {
        until("the others", async || {
            rig.mesh.get(other, "/readyz").await.ok()
        })
        .await;
    }
    rig.until_final(1, rig.client.current_epoch().plus(2)).await;
    let before = restart_unable_to_read(&rig, node, &format!("journal/{SEGMENT}"));
    rig.until_ready(node).await;
    assert_eq!(fs::read(aside.join(SEGMENT)).unwrap(), before);
    rig.expect_kept(&receipt).await;
}

async fn until_it_passes(rig: &Rig, node: Node) {
    let passes = async || rig.mesh.get(node, "/readyz").await.ok();
    until("it to be ready", passes).await;
}

#[tokio::test]
async fn a_bad_sector_in_what_can_be_recomputed_stops_no_start() {
    let rig = Rig::start_after_gaps(40).await;
    let has_a_landmark = async || (rig.anchored().await.len() > 40).then_some(());
    until("some batches", has_a_landmark).await;
    let files = [
        (
            VALIDATORS[0],
            "batches.marks patches.records checks.records",
        ),
        (
            Node::Anchor,
            "batches.marks patches.records landmarks.records stamps.records",
        ),
    ];
    for (node, files) in files {
        let has_the_first = async || rig.mesh.get(node, "/v1/batches/0").await.ok();
        until("the last gap", async || {
            rig.mesh.get(node, "/v1/batches/40").await.ok()
        })
        .await;
        // Damage gives it a patch, and a check to note.
        rig.mesh.kill(&[node]);
        let folder = rig.mesh.network.disk(node);
        let mut bytes = fs::read(folder.join("batches.records")).unwrap();
        bytes[60] ^= 1;
        fs::write(folder.join("batches.records"), bytes).unwrap();
        rig.launch(&[node]);
        until("the first batch", has_the_first).await;

        for file in files.split(' ') {
            let before = restart_unable_to_read(&rig, node, file);
            until(&format!("the first batch, without {file}"), has_the_first).await;
            until_it_passes(&rig, node).await;
            let after = fs::read(folder.join(file)).unwrap();
            assert!(
                file.ends_with(".marks") || after.starts_with(&before),
                "{file}"
            );
        }
        // The library is compiled again for the next server.
        rig.mesh.kill(&[node]);
        rig.launch(&[node]);
    }
    rig.resume(&[]).await;
}

/// A stopped mesh that has lost two disks. Validators 0 and 1 and the anchor log have the same batches.
async fn in_need_of_a_rescue() -> Rig {
    let rig = Rig::start().await;
    rig.expect_kept(&rig.save().await).await;
    // The last batch must not be the only one.
    rig.until_final(0, Epoch(3)).await;
    rig.wipe(&VALIDATORS[2..]);
    let are_level = async || {
        let next = rig.client.anchor().anchor_status().await.ok()?.next;
        let ends = [
            rig.status(VALIDATORS[0]).await?,
            rig.status(VALIDATORS[1]).await?,
        ];
        let has_stopped = |it: &Status| it.next == next && it.state == State::NoQuorum;
        ends.iter().all(has_stopped).then_some(())
    };
    until("the mesh to stop", are_level).await;
    rig.mesh.kill(&VALIDATORS);
    rig
}

#[tokio::test]
async fn a_log_that_cannot_read_its_last_batch_takes_a_rescue() {
    let rig = in_need_of_a_rescue().await;
    let anchored = rig.anchored().await;
    restart_unable_to_read(&rig, Node::Anchor, "batches.records");
    until("its start", async || {
        rig.client.anchor().anchor_status().await.ok()
    })
    .await;
    rig.answer_roll_call().await;
    rig.rescue(&VALIDATORS);
    rig.resume(&VALIDATORS).await;
    assert!(rig.anchored().await.starts_with(&anchored));
}

#[tokio::test]
async fn a_signer_that_cannot_read_its_last_batch_signs_once_another_has_left_it() {
    let (rig, node) = (in_need_of_a_rescue().await, VALIDATORS[0]);
    assert_succeeds(rig.sign_rescue(VALIDATORS[1], &["--accept-the-risk"]));
    let mut sign = Command::new(PROGRAM);
    sign.args(["rescue", "sign", "--accept-the-risk", "--config"]);
    sign.args([rig.mesh.network.config(node), rig.rescue_file(node)]);
    sign.envs(unable_to_read(&rig, node, "batches.records"));
    assert_succeeds(sign.output().unwrap());
}

#[tokio::test]
async fn an_index_that_is_rebuilt_keeps_its_seal() {
    let (rig, node) = (in_need_of_a_rescue().await, VALIDATORS[0]);
    let before = restart_unable_to_read(&rig, node, "batches.marks");
    until("its start", async || rig.state(0).await).await;
    let after = fs::read(rig.mesh.network.disk(node).join("batches.marks"));
    assert_eq!(after.unwrap(), before);
}

#[tokio::test]
async fn a_bad_sector_among_the_handovers_stops_no_start() {
    let (rig, node) = (Rig::start().await, VALIDATORS[0]);
    rig.until_final(0, change_the_coin(&rig).await).await;
    restart_unable_to_read(&rig, node, "handovers.records");
    let starts = async || match rig
        .log(node)
        .contains("handovers.records (Input/output error")
    {
        true => Some(false),
        false => rig.state(0).await.map(|_| true),
    };
    assert!(
        until("it to start or stop", starts).await,
        "it cannot start"
    );
}

/// Nor does its tally fit the file, as after a power cut.
#[tokio::test]
async fn a_log_that_cannot_read_its_only_batch_starts_and_is_given_it_again() {
    let rig = Rig::start().await;
    rig.save().await;
    let first = rig.anchored().await[0];
    rig.mesh.kill(&[Node::Anchor]);
    let file = rig.mesh.network.disk(Node::Anchor).join("batches.records");
    let size = tidemark_store::frame::claimed_size(&fs::read(&file).unwrap()).unwrap();
    let file = fs::File::options().write(true).open(file).unwrap();
    file.set_len(size as u64).unwrap();

    restart_unable_to_read(&rig, Node::Anchor, "batches.records");
    until_it_passes(&rig, Node::Anchor).await;
    let log = rig.client.anchor();
    let header = until("the batch", async || log.header(Epoch(0)).await.ok()?).await;
    assert_eq!(header.hash, first);
}

/// A power cut can take an archive's seal, which is not synced.
#[tokio::test]
async fn a_validator_that_has_lost_its_seal_and_cannot_read_its_last_batch_starts() {
    let (rig, node) = (Rig::start().await, VALIDATORS[0]);
    let receipt = rig.save().await;
    rig.until_final(0, Epoch(3)).await;
    rig.mesh.kill(&[node]);
    fs::write(rig.mesh.network.disk(node).join("batches.marks"), []).unwrap();
    let before = restart_unable_to_read(&rig, node, "batches.records");
    rig.until_ready(node).await;
    (rig.assert_has_history_until(&rig.server(0), receipt.deadline())).await;
    let after = fs::read(rig.mesh.network.disk(node).join("batches.records"));
    assert!(after.unwrap().starts_with(&before));
}
