//! A sector that cannot be read keeps no server from starting, and costs none of the bytes on its disk.

use std::fs;

use tidemark_lab::mesh::Node;

use crate::away::compile;
use crate::rig::{Rig, VALIDATORS, until};

/// Fails every read of the byte `BAD_BYTE` of the file `BAD_FILE`.
const BAD_SECTOR: &str = r#"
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

/// Restarts a server that cannot read the last byte of this file, and returns what the file held.
fn restart_unable_to_read(rig: &Rig, node: Node, file: &str) -> Vec<u8> {
    use std::os::unix::fs::MetadataExt;
    let (library, path) = (
        compile(rig, BAD_SECTOR),
        rig.mesh.network.disk(node).join(file),
    );
    rig.mesh.kill(&[node]);
    let bytes = fs::read(&path).unwrap();
    let [inode, last] =
        [fs::metadata(path).unwrap().ino(), bytes.len() as u64 - 1].map(|it| it.to_string());
    let settings = [
        ("LD_PRELOAD", library.as_ref()),
        ("BAD_FILE", inode.as_ref()),
        ("BAD_BYTE", last.as_ref()),
    ];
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

/// An open bug: see journal/bugs/disks/unreadable-sector-stops-the-start.md.
#[tokio::test]
#[should_panic(expected = "it cannot start")]
async fn a_bad_sector_in_the_index_stops_no_start() {
    let (rig, node) = (Rig::start().await, VALIDATORS[0]);
    rig.until_final(0, rig.client.current_epoch().plus(2)).await;
    restart_unable_to_read(&rig, node, "batches.marks");
    let starts = async || match rig.log(node).contains("batches.marks (Input/output error") {
        true => Some(false),
        false => rig.state(0).await.map(|_| true),
    };
    assert!(
        until("it to start or stop", starts).await,
        "it cannot start"
    );
}
