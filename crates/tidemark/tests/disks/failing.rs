//! Makes each write and sync that a process performs fail in turn, under load.
//!
//! After each failure the process is restarted and used, and then its power is cut. Anything that
//! it built on bytes that were only in the page cache is lost then, and the next start shows it.

use std::fs;
use std::os::unix::fs::FileExt;

use rustix::io::Errno;
use tidemark_client::Server;
use tidemark_lab::mesh::Node;
use tidemark_protocol::Record;
use tidemark_protocol::wire::read_log;
use tidemark_store::Wal;
use tidemark_types::{Epoch, encode};

use crate::platter::{Fate, Fault, Platter, Point};
use crate::rig::{PATIENCE, Rig, VALIDATORS, until};
use crate::traffic::Traffic;

const FATES: [Fate; 4] = [Fate::Cached, Fate::Lost, Fate::Kept, Fate::Hiccup];
const VICTIM: Node = VALIDATORS[0];

fn at(call: &'static str, path: &'static str, nth: u32) -> Point {
    Point { call, path, nth }
}

/// The first few calls of one kind.
fn first(count: u32, call: &'static str) -> impl Iterator<Item = Point> {
    (1..=count).map(move |nth| at(call, "*", nth))
}

/// An append to a file that fails in each way, with each fate.
fn appends(path: &'static str, nth: u32) -> impl Iterator<Item = Fault> {
    let ways = [
        ("sync", Errno::IO),
        ("sync", Errno::NOSPC),
        ("write", Errno::NOSPC),
    ];
    ways.into_iter().flat_map(move |(call, error)| {
        FATES.map(|fate| Fault {
            point: at(call, path, nth),
            error,
            fate,
        })
    })
}

/// One fault at each point, with errors and fates taking turns.
fn in_turn(points: impl IntoIterator<Item = Point>) -> impl Iterator<Item = Fault> {
    points.into_iter().enumerate().map(|(turn, point)| Fault {
        point,
        error: [Errno::IO, Errno::NOSPC, Errno::IO][turn % 3],
        fate: FATES[turn % FATES.len()],
    })
}

/// A mesh under load, and one process of it on a failing disk.
struct Trial<'a> {
    rig: &'a Rig,
    node: Node,
    platter: Platter<'a>,
    traffic: Traffic,
}

/// Short epochs, since each fault waits for a batch or two.
async fn rig() -> Rig {
    Rig::start_with(|charter| charter.epoch_ms = 200).await
}

impl<'a> Trial<'a> {
    /// One validator is stopped throughout, so that every receipt and batch needs all the others.
    fn of(rig: &'a Rig, node: Node) -> Self {
        rig.mesh.kill(&[VALIDATORS[3]]);
        Self {
            rig,
            node,
            traffic: Traffic::start(rig),
            platter: Platter::under(rig, node),
        }
    }

    fn server(&self) -> Server {
        if self.node == Node::Anchor {
            self.rig.client.anchor().clone()
        } else {
            self.rig.server(0)
        }
    }

    async fn suffer(&self, fault: Fault) {
        eprintln!("{fault:?}");
        let watch = async || {
            self.shown().await;
            self.assert_nothing_is_forgotten();
        };
        self.platter.expect_stop(fault, watch).await;
        self.assert_acks_are_durable();
        if matches!(fault.fate, Fate::Lost | Fate::Kept) {
            self.platter.cut_power();
        }
        self.go_on().await;
        self.platter.cut_power();
        self.assert_acks_are_durable();
    }

    /// Starts the process on a disk that works, and sees it through an epoch.
    async fn go_on(&self) {
        self.platter.launch(None);
        self.rig
            .mesh
            .until_ready(self.node, PATIENCE)
            .await
            .unwrap();
        self.assert_nothing_is_forgotten();
        let epoch = self.traffic.expect_receipt(self.rig).await;
        until("a new batch", async || {
            self.shown().await.filter(|&last| last >= epoch)
        })
        .await;
    }

    /// The last batch that the process shows, which it must have on its disk.
    async fn shown(&self) -> Option<Epoch> {
        let last = self
            .server()
            .latest_header()
            .await
            .ok()??
            .batch
            .header
            .epoch;
        assert!(
            last.0 < self.platter.durable_batches(),
            "epoch {last} is shown, and not on disk"
        );
        Some(last)
    }

    /// Checks that the process has not had to recover. Every packet says how far its sender's
    /// write-ahead log is synced, so peers would notice if it had lost any of that.
    fn assert_nothing_is_forgotten(&self) {
        assert!(
            !self.rig.log(self.node).contains("recovering"),
            "it forgot what its peers saw"
        );
    }

    fn assert_acks_are_durable(&self) {
        if self.node == VICTIM {
            let wal = self.platter.durable_wal();
            for claim in self
                .traffic
                .acked_from(Epoch(self.platter.durable_batches()))
            {
                let held = wal.windows(32).rev().any(|bytes| bytes == claim.hash.0);
                assert!(held, "{claim:?} was acked, and is not on disk");
            }
        }
    }

    async fn judge(self) {
        self.go_on().await;
        self.rig.resume(&[VALIDATORS[3]]).await;
        self.traffic.judge(self.rig).await;
    }
}

async fn suffer_all(node: Node, faults: impl Iterator<Item = Fault>) {
    let rig = rig().await;
    rig.save().await;
    let trial = Trial::of(&rig, node);
    for fault in faults {
        trial.suffer(fault).await;
    }
    trial.judge().await;
}

#[tokio::test]
async fn a_validator_whose_wal_fails_stops_with_a_sentence_and_loses_nothing() {
    suffer_all(VICTIM, appends(".segment", 25)).await;
}

#[tokio::test]
async fn a_validator_whose_archive_fails_stops_with_a_sentence_and_loses_nothing() {
    let faults = appends("batches.records", 3).chain(in_turn([at("write", "batches.marks", 2)]));
    suffer_all(VICTIM, faults).await;
}

#[tokio::test]
async fn so_does_one_whose_key_folder_fails() {
    let point = |nth| at("sync", "validator-0", nth);
    // A disk that stays broken would stop it anyway, at the next write to its data folder.
    let hiccups = (1..=6).map(|nth| Fault {
        point: point(nth),
        error: Errno::IO,
        fate: Fate::Hiccup,
    });
    suffer_all(VICTIM, in_turn([1, 3].map(point)).chain(hiccups)).await;
}

#[tokio::test]
async fn and_one_that_cannot_keep_a_batch_beside_its_key() {
    let points = [("write", 1), ("write", 3), ("sync", 2), ("sync", 3)];
    let points = points.map(|(call, nth)| at(call, ".batches", nth));
    suffer_all(VICTIM, in_turn(points)).await;
}

#[tokio::test]
async fn and_one_that_cannot_record_how_far_its_batches_are_anchored() {
    let points = ["write", "sync"].map(|call| at(call, "anchored", 2));
    suffer_all(VICTIM, in_turn(points)).await;
}

#[tokio::test]
async fn a_validator_whose_disk_fails_at_any_point_of_its_start_stops_and_loses_nothing() {
    let points = first(16, "sync")
        .chain(first(5, "cut"))
        .chain(first(8, "write"));
    suffer_all(VICTIM, in_turn(points)).await;
}

#[tokio::test]
async fn an_anchor_log_whose_disk_fails_stops_with_a_sentence_and_loses_nothing() {
    let start = first(10, "sync")
        .chain(first(4, "cut"))
        .chain(first(4, "write"));
    let points = start.chain([at("write", "batches.marks", 2)]);
    suffer_all(
        Node::Anchor,
        appends("batches.records", 3).chain(in_turn(points)),
    )
    .await;
}

#[tokio::test]
async fn an_anchor_log_whose_new_disk_fails_stops_and_is_then_refilled() {
    let rig = rig().await;
    let trial = Trial::of(&rig, Node::Anchor);
    let data = rig.mesh.network.disk(Node::Anchor);
    fs::remove_dir_all(&data).unwrap();
    let fault = Fault {
        point: at("sync", "anchor", 1),
        error: Errno::IO,
        fate: Fate::Cached,
    };
    trial.platter.expect_stop(fault, async || {}).await;
    assert!(
        !data.exists(),
        "a folder that may not be on disk would be used as if it were"
    );

    let points = first(5, "sync").chain([at("write", "LABEL.new", 1), at("rename", "LABEL", 1)]);
    for fault in in_turn(points.chain([at("sync", "batches.records", 2)])) {
        rig.mesh.disk(Node::Anchor).wipe().unwrap();
        trial.platter.sync_everything();
        trial.suffer(fault).await;
    }
    trial.judge().await;
}

#[tokio::test]
async fn a_validator_that_cannot_begin_or_retire_a_segment_stops_and_loses_nothing() {
    let rig = rig().await;
    let trial = Trial::of(&rig, VICTIM);
    let points = [
        at("sync", "journal", 2),
        at("rename", ".spare", 1),
        at("sync", "journal", 3),
    ];
    for fault in in_turn(points) {
        fill_segment(&rig);
        trial.platter.sync_everything();
        trial.suffer(fault).await;
    }
    trial.judge().await;
}

/// Pads the victim's last segment to its full 16 MiB, by repeating a record that says nothing new.
/// Opening the write-ahead log also removes its spares, so the next start syncs its folder just
/// once.
fn fill_segment(rig: &Rig) {
    let (mut wal, groups) = Wal::open(&rig.data(0), u64::MAX).unwrap();
    let mut records = read_log(groups).unwrap().into_iter();
    let restart_state = records
        .rfind(|record| matches!(record, Record::RestartState(_)))
        .unwrap();
    let copies = (16 << 20) / encode(&restart_state).len();
    wal.append(&encode(&vec![restart_state; copies]), 0, 0)
        .unwrap();
}

#[tokio::test]
async fn a_validator_that_cannot_keep_a_mended_batch_stops_and_mends_it_at_its_next_start() {
    let rig = rig().await;
    // Far enough on that opening the archive no longer reads its first batch.
    until("20 epochs", async || {
        rig.server(0).header(Epoch(20)).await.ok()?
    })
    .await;
    let archive = rig.mesh.network.disk(VICTIM).join("batches.records");
    fs::File::options()
        .write(true)
        .open(archive)
        .unwrap()
        .write_all_at(&[0xff; 8], 60)
        .unwrap();

    let platter = Platter::under(&rig, VICTIM);
    let read = async || rig.server(0).batch_bytes(Epoch(0)).await.ok();
    let point = at("sync", "patches.records", 2);
    let fault = Fault {
        point,
        error: Errno::IO,
        fate: Fate::Hiccup,
    };
    platter
        .expect_stop(fault, async || assert_eq!(read().await, None))
        .await;
    platter.cut_power();
    platter.launch(None);
    until("the mending", read).await;
    rig.save().await;
}
