//! A small mesh of real processes, with short epochs.

use std::fs;
use std::process::{Command, Output};
use std::sync::Arc;
use std::time::Duration;

use tempfile::TempDir;
use tidemark_client::{Client, Server, Verdict, unix_ms};
use tidemark_lab::mesh::{Mesh, MeshSetup, Network, Node};
use tidemark_lab::workload::{Workload, submitter_key};
use tidemark_store::{Folder, Label};
use tidemark_types::files::write_genesis;
use tidemark_types::{Charter, Epoch, Genesis, Hash, ProjectId, Receipt, ValidatorId};
use tokio::time::{Instant, sleep};

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_tidemark");
pub const PATIENCE: Duration = Duration::from_secs(60);
pub const EPOCH: Duration = Duration::from_millis(500);
pub const SEED: u64 = 1;
pub const VALIDATORS: [Node; 4] = [
    Node::Validator(0),
    Node::Validator(1),
    Node::Validator(2),
    Node::Validator(3),
];

/// Four validators and an anchor log.
pub struct Rig {
    pub mesh: Mesh,
    pub client: Client,
    pub folder: TempDir,
}

impl Rig {
    pub async fn start() -> Self {
        Self::start_with(|_| {}).await
    }

    /// The same, on a genesis that began this many epochs ago. Those all get empty batches.
    pub async fn start_after_gaps(epochs: u64) -> Self {
        Self::start_with(|charter| charter.start_ms -= epochs * u64::from(charter.epoch_ms)).await
    }

    /// The same, on a genesis changed to order.
    pub async fn start_with(change: impl FnOnce(&mut Charter)) -> Self {
        let folder = TempDir::new().unwrap();
        let mut spec = Workload::Quarry.spec(VALIDATORS.len(), 0).scaled(0.001);
        spec.epoch_ms = EPOCH.as_millis() as u64;
        let mut network = Network::found(folder.path(), &spec, SEED, unix_ms).unwrap();
        let mut charter = network.genesis.charter().clone();
        change(&mut charter);
        let genesis_file = folder.path().join("genesis.json");
        fs::remove_file(&genesis_file).unwrap();
        write_genesis(&genesis_file, &charter).unwrap();
        network.genesis = Arc::new(Genesis::new(charter).unwrap());
        let logs = folder.path().join("logs");
        let setup = MeshSetup::plain(PROGRAM.into(), logs);
        let mesh = Mesh::start(network, setup).await.unwrap();
        Self {
            client: mesh.client().unwrap(),
            mesh,
            folder,
        }
    }

    pub fn server(&self, index: u8) -> Server {
        self.client.validator(ValidatorId(index))
    }

    /// Submits something new, and returns its receipt once the anchor log shows it kept.
    pub async fn save(&self) -> Receipt {
        let submitter = self.client.submitter(submitter_key(SEED, 0)).await.unwrap();
        let hash = Hash(rand::random());
        let receipt = until("a receipt", async || {
            let submission = submitter.sign(ProjectId(0), self.client.current_epoch(), hash);
            submitter.submit(&[submission]).await.pop()?.ok()
        });
        let receipt = receipt.await;
        self.expect_kept(&receipt).await;
        receipt
    }

    pub async fn expect_kept(&self, receipt: &Receipt) {
        let kept = async || {
            matches!(
                self.client.check_promise(receipt).await,
                Ok(Verdict::Kept { anchored: true, .. })
            )
            .then_some(())
        };
        until("the promise to be kept", kept).await;
    }

    /// The hash of every batch in the anchor log.
    pub async fn anchored(&self) -> Vec<Hash> {
        let mut hashes = Vec::new();
        while let Some(batch) = self
            .client
            .anchor()
            .header(Epoch(hashes.len() as u64))
            .await
            .unwrap()
        {
            hashes.push(batch.hash);
        }
        hashes
    }

    /// Checks that a server streams every batch up to this one, and that they are the anchor log's.
    pub async fn assert_has_history_until(&self, server: &Server, last: Epoch) {
        let mut ours = server.stream(Epoch(0)).await.unwrap();
        let mut anchored = self.client.anchor().stream(Epoch(0)).await.unwrap();
        for _ in 0..=last.0 {
            assert_eq!(
                ours.next().await.unwrap().hash,
                anchored.next().await.unwrap().hash
            );
        }
    }

    /// Starts these validators, and waits until all four are whole.
    pub async fn resume(&self, nodes: &[Node]) {
        nodes
            .iter()
            .for_each(|&node| self.mesh.launch(node).unwrap());
        for node in VALIDATORS {
            self.mesh.until_ready(node, PATIENCE).await.unwrap();
        }
    }

    pub fn rescue(&self, node: Node, flags: &[&str]) -> Output {
        let mut command = Command::new(PROGRAM);
        command
            .args(["rescue", "--config"])
            .arg(self.mesh.network.config(node));
        command.args(flags).output().unwrap()
    }

    /// A stopped validator's data folder, opened as it would open it.
    pub fn data(&self, index: u8) -> Folder {
        let (genesis, path) = (
            self.client.genesis(),
            self.mesh.network.disk(VALIDATORS[usize::from(index)]),
        );
        let key = genesis.validator_key(ValidatorId(index)).map(|key| key.0);
        Folder::open(
            &path,
            Label {
                format: "validator 2",
                genesis: genesis.hash().0,
                key,
            },
        )
        .unwrap()
    }

    pub fn log(&self, node: Node) -> String {
        fs::read_to_string(self.folder.path().join(format!("logs/{node}.log"))).unwrap()
    }
}

pub async fn until<T>(what: &str, attempt: impl AsyncFn() -> Option<T>) -> T {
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
pub fn assert_succeeds(output: Output) {
    assert!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stderr)
    );
}

#[track_caller]
pub fn assert_fails_saying(output: Output, words: &str) {
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(
        output.status.code() == Some(1) && said.contains(words),
        "{}: {said}",
        output.status
    );
}
