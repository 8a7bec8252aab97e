//! What real processes do when their disks are full, damaged or lost.

use std::fs;
use std::os::unix::fs::FileExt;
use std::process::{Command, Output};
use std::time::Duration;

use tempfile::TempDir;
use tidemark_client::{Client, Server, Verdict, unix_ms};
use tidemark_lab::mesh::{Mesh, Network, Node, Setup};
use tidemark_lab::workload::{Workload, submitter_key};
use tidemark_types::api::State;
use tidemark_types::{Epoch, FinalBatch, Hash, ProjectId, Receipt, ValidatorId};
use tokio::time::{Instant, sleep};

const PROGRAM: &str = env!("CARGO_BIN_EXE_tidemark");
const PATIENCE: Duration = Duration::from_secs(60);
const EPOCH: Duration = Duration::from_millis(500);
const SEED: u64 = 1;
const VALIDATORS: [Node; 4] =
    [Node::Validator(0), Node::Validator(1), Node::Validator(2), Node::Validator(3)];

/// Four validators and an anchor log.
struct Rig {
    mesh: Mesh,
    client: Client,
    folder: TempDir,
}

impl Rig {
    async fn start() -> Self {
        let folder = TempDir::new().unwrap();
        let mut spec = Workload::Quarry.spec(VALIDATORS.len(), 0).scaled(0.001);
        spec.epoch_ms = EPOCH.as_millis() as u64;
        let network = Network::found(folder.path(), &spec, SEED, unix_ms).unwrap();
        let logs = folder.path().join("logs");
        let setup = Setup { program: PROGRAM.into(), logs, conditions: None, liars: None };
        let mesh = Mesh::start(network, setup).await.unwrap();
        Self { client: mesh.client().unwrap(), mesh, folder }
    }

    fn server(&self, index: u8) -> &Server {
        self.client.validator(ValidatorId(index))
    }

    /// Submits something new, and returns its receipt once the anchor log shows it kept.
    async fn save(&self) -> Receipt {
        let submitter = self.client.submitter(submitter_key(SEED, 0)).unwrap();
        let hash = Hash(rand::random());
        let receipt = until("a receipt", async || {
            let submission = submitter.sign(ProjectId(0), self.client.current_epoch(), hash);
            submitter.submit(&[submission]).await.pop()?.ok()
        });
        let receipt = receipt.await;
        self.expect_kept(&receipt).await;
        receipt
    }

    async fn expect_kept(&self, receipt: &Receipt) {
        let kept = async || {
            matches!(self.client.check_promise(receipt).await, Ok(Verdict::Kept { .. }))
                .then_some(())
        };
        until("the promise to be kept", kept).await;
    }

    /// The hash of every batch in the anchor log.
    async fn anchored(&self) -> Vec<Hash> {
        let mut hashes = Vec::new();
        while let Some(batch) =
            self.client.anchor().header(Epoch(hashes.len() as u64)).await.unwrap()
        {
            hashes.push(batch.hash);
        }
        hashes
    }

    /// Starts these validators, and waits until all four are whole.
    async fn resume(&self, nodes: &[Node]) {
        nodes.iter().for_each(|&node| self.mesh.launch(node).unwrap());
        for node in VALIDATORS {
            self.mesh.until_ready(node, PATIENCE).await.unwrap();
        }
    }

    fn rescue(&self, node: Node, flags: &[&str]) -> Output {
        let mut command = Command::new(PROGRAM);
        command.args(["rescue", "--config"]).arg(self.mesh.network.config(node));
        command.args(flags).output().unwrap()
    }

    fn log(&self, node: Node) -> String {
        fs::read_to_string(self.folder.path().join(format!("logs/{node}.log"))).unwrap()
    }
}

async fn until<T>(what: &str, attempt: impl AsyncFn() -> Option<T>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        if let Some(value) = attempt().await {
            return value;
        }
        assert!(Instant::now() < deadline, "waited too long for {what}");
        sleep(Duration::from_millis(50)).await;
    }
}

#[track_caller]
fn assert_succeeds(output: Output) {
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

#[track_caller]
fn assert_fails_saying(output: Output, words: &str) {
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(1) && said.contains(words), "{}: {said}", output.status);
}

#[tokio::test]
async fn a_sound_mesh_logs_no_warning() {
    let rig = Rig::start().await;
    for _ in 0..5 {
        rig.save().await;
    }
    for log in rig.mesh.network.nodes().map(|node| rig.log(node)) {
        assert!(log.contains("INFO") && !log.contains("WARN") && !log.contains("ERROR"), "{log}");
    }
}

#[tokio::test]
async fn a_full_disk_stops_a_validator_with_a_sentence_and_it_goes_on_once_there_is_room() {
    let rig = Rig::start().await;
    let receipt = rig.save().await;
    let node = VALIDATORS[0];
    rig.mesh.kill(&[node]);

    // A limit on the size of files needs no root, and fails a write halfway, as a full disk does.
    let blocks = rig.mesh.disk(node).bytes() / 512 + 40;
    let script = format!("trap '' XFSZ; ulimit -f {blocks}; exec \"$0\" validator --config \"$1\"");
    let mut cramped = Command::new("sh");
    cramped.args(["-c", &script, PROGRAM]).arg(rig.mesh.network.config(node));
    assert_fails_saying(cramped.output().unwrap(), "is full: make room and start again");

    rig.resume(&[node]).await;
    assert!(!rig.log(node).contains("recovering"), "it should have forgotten nothing");
    rig.mesh.kill(&[VALIDATORS[1]]);
    rig.save().await;
    rig.expect_kept(&receipt).await;
}

#[tokio::test]
async fn a_batch_found_damaged_is_never_served_and_is_refilled_from_peers() {
    let rig = Rig::start().await;
    // Far enough on that opening the archive no longer reads its first batch.
    until("20 epochs", async || rig.server(0).header(Epoch(20)).await.ok()?).await;
    let node = VALIDATORS[0];
    let archive = rig.mesh.network.disk(node).join("batches.records");
    fs::File::options().write(true).open(archive).unwrap().write_all_at(&[0xff; 8], 60).unwrap();

    assert!(rig.server(0).batch_bytes(Epoch(0)).await.is_err());
    let bytes = until("a refill", async || rig.server(0).batch_bytes(Epoch(0)).await.ok()).await;
    let batch = FinalBatch::from_untrusted(rig.client.genesis(), &bytes).unwrap();
    assert_eq!(batch.header().hash(), rig.anchored().await[0]);
    assert!(rig.log(node).contains("the archive is damaged"));

    rig.resume(&[]).await;
    rig.mesh.kill(&[VALIDATORS[1]]);
    rig.save().await;
}

#[tokio::test]
async fn damage_to_the_last_batches_is_noticed_although_the_journal_is_sound() {
    let rig = Rig::start().await;
    let receipt = rig.save().await;
    let last = Epoch(receipt.deadline().0 + 10);
    until("ten more epochs", async || rig.server(0).header(last).await.ok()?).await;
    let node = VALIDATORS[0];
    rig.mesh.kill(&[node]);
    let archive = rig.mesh.network.disk(node).join("batches.records");
    let archive = fs::File::options().write(true).open(archive).unwrap();
    archive.write_all_at(&[0xff; 512], archive.metadata().unwrap().len() - 1024).unwrap();

    rig.resume(&[node]).await;
    assert!(rig.log(node).contains("recovering"), "it should have noticed");
    for (epoch, hash) in (0..=last.0).map(Epoch).zip(rig.anchored().await) {
        assert_eq!(rig.server(0).header(epoch).await.unwrap().unwrap().hash, hash);
    }
    rig.mesh.kill(&[VALIDATORS[1]]);
    rig.save().await;
    rig.expect_kept(&receipt).await;
}

#[tokio::test]
async fn rot_in_old_batches_on_every_disk_stops_nobody_and_is_mended_for_good() {
    let rig = Rig::start().await;
    for index in 0..4 {
        until("100 epochs", async || rig.server(index).header(Epoch(100)).await.ok()?).await;
    }
    for (fifth, node) in (1..).zip(VALIDATORS) {
        let archive = rig.mesh.network.disk(node).join("batches.records");
        let archive = fs::File::options().write(true).open(archive).unwrap();
        let offset = archive.metadata().unwrap().len() * fifth / 5;
        archive.write_all_at(&[0xff; 512], offset).unwrap();
    }
    let anchored = rig.anchored().await;
    let unreadable = async || {
        let mut count = 0;
        for index in 0..4 {
            for (epoch, &hash) in (0..100).map(Epoch).zip(&anchored) {
                match rig.server(index).header(epoch).await {
                    Ok(batch) => assert_eq!(batch.unwrap().hash, hash),
                    Err(_) => count += 1,
                }
            }
        }
        count
    };

    assert!(unreadable().await >= 4);
    rig.save().await;
    until("the mending", async || (unreadable().await == 0).then_some(())).await;
    rig.mesh.kill(&VALIDATORS);
    rig.resume(&VALIDATORS).await;
    assert_eq!(unreadable().await, 0);
    assert!(VALIDATORS.iter().all(|&node| !rig.log(node).contains("recovering")));
}

#[tokio::test]
async fn one_validator_refills_a_wiped_anchor_log_although_no_new_batch_comes() {
    let rig = Rig::start().await;
    rig.save().await;
    let before = rig.anchored().await;
    until("it to hold them all", async || {
        rig.server(0).header(Epoch(before.len() as u64 - 1)).await.ok()?
    })
    .await;
    rig.mesh.kill(&VALIDATORS[1..]);
    sleep(2 * EPOCH).await;

    rig.mesh.kill(&[Node::Anchor]);
    rig.mesh.disk(Node::Anchor).wipe().unwrap();
    rig.mesh.launch(Node::Anchor).unwrap();
    rig.mesh.until_ready(Node::Anchor, PATIENCE).await.unwrap();
    until("a refill", async || rig.anchored().await.starts_with(&before).then_some(())).await;
}

#[tokio::test]
async fn losing_more_than_f_disks_stops_the_mesh_until_a_rescue_extends_the_anchor_log() {
    let rig = Rig::start().await;
    let receipt = rig.save().await;
    let (lost, intact) = VALIDATORS.split_at(2);
    rig.mesh.kill(lost);
    for &node in lost {
        rig.mesh.disk(node).wipe().unwrap();
        rig.mesh.launch(node).unwrap();
    }
    sleep(4 * EPOCH).await;
    let before = rig.anchored().await;
    sleep(12 * EPOCH).await;
    assert_eq!(rig.anchored().await, before);
    assert_eq!(rig.server(0).status().await.unwrap().state, State::Recovering);
    assert_fails_saying(rig.rescue(lost[0], &["--accept-the-risk"]), "in use");

    rig.mesh.kill(lost);
    assert_fails_saying(rig.rescue(lost[0], &[]), "--accept-the-risk");
    for &node in lost {
        let sources = ["--from", rig.server(2).url(), "--from", rig.server(3).url()];
        assert_succeeds(rig.rescue(node, &[&sources[..], &["--accept-the-risk"]].concat()));
    }
    rig.mesh.kill(intact);
    for &node in intact {
        assert_succeeds(rig.rescue(node, &["--accept-the-risk"]));
    }

    rig.resume(&VALIDATORS).await;
    rig.save().await;
    assert!(rig.anchored().await.starts_with(&before));
    rig.mesh.kill(intact);
    rig.expect_kept(&receipt).await;
}

#[tokio::test]
async fn with_every_disk_lost_a_rescue_gives_up_old_entries_only_when_told_to() {
    let rig = Rig::start().await;
    rig.save().await;
    rig.mesh.kill(&VALIDATORS);
    let before = rig.anchored().await;
    for node in VALIDATORS {
        rig.mesh.disk(node).wipe().unwrap();
        assert_fails_saying(rig.rescue(node, &["--accept-the-risk"]), "--without-entries");
        assert_succeeds(rig.rescue(node, &["--accept-the-risk", "--without-entries"]));
    }
    rig.resume(&VALIDATORS).await;
    rig.save().await;
    assert!(rig.anchored().await.starts_with(&before));
}
