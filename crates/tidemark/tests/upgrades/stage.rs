//! A mesh whose operators have two releases to choose from.

use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::{Command, Output, Stdio};
use std::time::Duration;

use tidemark_lab::audit::{self, Figures};
use tidemark_lab::load::{self, Plan};
use tidemark_lab::mesh::{Mesh, MeshSetup, Network, Node, Tether};
use tidemark_lab::record::{self, RunRecord};
use tidemark_lab::workload::{DEFAULT_SEED, Spec, Trace, Workload, submitter_key};
use tidemark_node::{FORMAT, PEER_FORMAT};
use tidemark_types::api::{State, Status};
use tidemark_types::{Epoch, Hash, ProjectId, Receipt, ValidatorId, ValidatorSet};
use tokio::time::{sleep, timeout};

pub const NEXT_PEER_FORMAT: &str = "tidemark/XX";
pub const NEXT_FORMAT: &str = "validator X";
/// What turns this release into the next. Each pair must be of one length.
const NEXT: [(&str, &str); 3] = [
    (PEER_FORMAT, NEXT_PEER_FORMAT),
    (FORMAT, NEXT_FORMAT),
    ("validator 3", FORMAT),
];

pub struct Stage {
    pub mesh: Mesh,
    spec: Spec,
    folder: PathBuf,
}

impl Stage {
    /// Starts every server from the file `installed`, which is the release `old`.
    pub async fn start(name: &str, validators: usize, epoch_ms: u64) -> Self {
        let folder = Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("upgrade-{name}"));
        _ = fs::remove_dir_all(&folder);
        fs::create_dir_all(&folder).unwrap();
        install(&folder, &["--strip", env!("CARGO_BIN_EXE_tidemark"), "old"]);
        install(&folder, &["old", "installed"]);
        derive(&folder, "new", &NEXT);
        let spec = Spec {
            epoch_ms,
            ..Workload::Quarry.spec(validators, 1).scaled(0.001)
        };
        let start_ms = || Mesh::genesis_ms(&spec, Epoch(1));
        let network = Network::found(&folder.join("mesh"), &spec, DEFAULT_SEED, start_ms);
        let setup = MeshSetup::plain(folder.join("installed"), folder.join("logs"));
        let mesh = Mesh::start(network.unwrap(), setup).await.unwrap();
        Self { mesh, spec, folder }
    }

    /// Makes the release `alien`, which cannot open the data of `old`.
    pub fn make_alien(&self) {
        derive(&self.folder, "alien", &NEXT[..2]);
    }

    /// Makes the release `mended`, which differs from `old` only in its version. Returns that of `old`.
    pub fn make_mended(&self) -> &'static str {
        let version = tidemark_http::PROGRAM_VERSION;
        // The compiler may spell a short text out in words of eight bytes.
        let (old, new) = (&version[..8], format!("9{}", &version[1..8]));
        derive(&self.folder, "mended", &[(old, &new)]);
        version
    }

    /// Makes the release `third`, which follows `new` and has another format for its peers.
    pub fn make_third(&self) {
        derive(
            &self.folder,
            "third",
            &[(PEER_FORMAT, "tidemark/YY"), NEXT[1], NEXT[2]],
        );
    }

    pub fn installed(&self) -> PathBuf {
        self.folder.join("installed")
    }

    /// Replaces the installed program's file, as a package does.
    pub fn install(&self, release: &str) {
        install(&self.folder, &[release, "installed"]);
    }

    /// Links both releases to where each validator would copy them, which saves writing 50 copies.
    pub fn share_copies(&self) {
        for release in ["old", "new"].map(|it| self.folder.join(it)) {
            let hash = Hash::of(&fs::read(&release).unwrap()).to_string();
            for index in 0..self.spec.validators {
                let copies = self.data(index).join("programs");
                fs::create_dir_all(&copies).unwrap();
                fs::hard_link(&release, copies.join(format!("tidemark-{}", &hash[..16]))).unwrap();
            }
        }
    }

    /// Has these operators each run `tidemark upgrade` with the installed program.
    pub fn try_upgrade(&self, who: Range<usize>, flags: &str) -> Vec<Output> {
        let start = |index| {
            let mut command = Command::new(self.folder.join("installed"));
            command
                .arg("upgrade")
                .args(flags.split(' '))
                .arg("--config");
            command.arg(self.mesh.network.config(Node::Validator(index)));
            command
                .stdout(Stdio::piped())
                .stderr(Stdio::piped())
                .spawn()
        };
        let commands = Vec::from_iter(who.map(start)).into_iter();
        commands
            .map(|it| it.unwrap().wait_with_output().unwrap())
            .collect()
    }

    pub fn upgrade(&self, who: Range<usize>, flags: &str) {
        for output in self.try_upgrade(who, flags) {
            assert!(output.status.success(), "{output:?}");
        }
    }

    /// Has these operators install `new` and agree on an epoch, and waits until they show as ready.
    pub async fn schedule(&self, who: Range<usize>) -> Epoch {
        self.install("new");
        let epoch = self.mesh.next_whole_epoch_after(Duration::from_secs(5));
        self.upgrade(who.clone(), &format!("--at {epoch}"));
        self.until(who, |it| {
            it.upgrade.as_ref().is_some_and(|it| it.epoch == epoch)
        })
        .await;
        epoch
    }

    /// Sends a light load in these epochs, and audits what clients and readers saw.
    pub async fn load(&self, first: Epoch, epochs: u64) -> Figures {
        let (spec, folder) = (
            Spec {
                epochs,
                ..self.spec.clone()
            },
            self.folder.join("record"),
        );
        let trace = Trace::generate(Workload::Quarry, spec, DEFAULT_SEED);
        let plan = Plan {
            record: Some(folder.clone()),
            ..self.mesh.plan(trace, DEFAULT_SEED, first)
        };
        load::run(plan, tokio::sync::mpsc::channel(1).0)
            .await
            .unwrap();
        record::collect(&self.mesh.client().unwrap(), &folder)
            .await
            .unwrap();
        let record = RunRecord::open(&[folder]).unwrap();
        let figures = audit::figures(&record);
        eprintln!("{figures:?}");
        assert_eq!(audit::violations(&record), []);
        assert_eq!(self.mesh.deaths(), [""; 0]);
        assert_eq!((figures.epochs as u64, figures.unsettled), (epochs, 0));
        assert!(figures.receipted > 0);
        figures
    }

    /// Waits until each of these validators has shown such a status.
    pub async fn until(&self, who: Range<usize>, holds: impl Fn(&Status) -> bool) {
        for node in who.map(Node::Validator) {
            let mut status = String::new();
            let shown = async {
                while !serde_json::from_str(&status).is_ok_and(|it| holds(&it)) {
                    sleep(Duration::from_millis(20)).await;
                    status = self.mesh.get(node, "/v1/status").await.unwrap_or_default();
                }
            };
            let shown = timeout(Duration::from_secs(90), shown).await;
            assert!(shown.is_ok(), "{node} still says {status}");
        }
    }

    /// Waits until each of these validators has packed a new vote, and a quorum has acked that.
    pub async fn until_each_gives_a_receipt(&self, who: Range<usize>) {
        let client = self.mesh.client().unwrap();
        for index in who {
            let key = submitter_key(DEFAULT_SEED, index as u32);
            let submitter = client.submitter(key).await.unwrap();
            let (project, id) = (ProjectId(0), ValidatorId(index as u8));
            let mut answers = Vec::new();
            let served = async {
                loop {
                    let (epoch, hash) = (client.current_epoch(), Hash(rand::random()));
                    let vote = [submitter.sign_another(project, epoch, hash)];
                    answers = client
                        .submit(&vote, ValidatorSet::of(id), &Default::default())
                        .await;
                    match &answers[0] {
                        Ok(Receipt::Acked { parcel, .. }) if parcel.header.lane == id => break,
                        // Another may have been quicker. A submitter has few votes in an epoch.
                        _ => sleep(Duration::from_millis(self.spec.epoch_ms / 2)).await,
                    }
                }
            };
            let served = timeout(Duration::from_secs(90), served).await;
            assert!(served.is_ok(), "validator {index} gives none: {answers:?}");
        }
    }

    /// Waits until these validators have made a batch with `new`, and vote on with it.
    pub async fn until_switched(&self, who: Range<usize>) {
        let is_new = |it: &Status| it.formats.starts_with(NEXT_PEER_FORMAT);
        self.until(who, |it| {
            is_new(it) && it.upgrade.is_none() && it.state == State::Ready
        })
        .await;
    }

    /// Waits until they do so for good, and their folders' labels say so.
    pub async fn until_upgraded(&self, who: Range<usize>) {
        self.until_switched(who.clone()).await;
        for index in who {
            let label = || fs::read_to_string(self.data(index).join("LABEL")).unwrap();
            self.until(index..index + 1, |_| label().contains(NEXT_FORMAT))
                .await;
        }
    }

    #[track_caller]
    pub fn assert_label(&self, who: Range<usize>, format: &str) {
        for index in who {
            let label = fs::read_to_string(self.data(index).join("LABEL")).unwrap();
            assert!(label.contains(format), "validator {index} has {label}");
        }
    }

    /// Kills a validator, and starts the installed program as the systemd unit does.
    pub fn crash(&self, index: usize) {
        let (node, unit) = (
            Node::Validator(index),
            [("TIDEMARK_KEEP_PROGRAM", "true".as_ref())],
        );
        self.mesh.kill(&[node]);
        self.mesh.launch_with(node, &unit).unwrap();
    }

    #[track_caller]
    pub fn assert_status_says(&self, words: &str) {
        let mut command = Command::new(self.folder.join("old"));
        command.arg("status").current_dir(&self.mesh.network.folder);
        let text = String::from_utf8(command.output().unwrap().stdout).unwrap();
        assert!(text.contains(words), "{text}");
    }

    /// Runs an observer of the release `new`, until it logs these words.
    pub async fn until_new_observer_says(&self, words: &str) {
        let (tether, log) = (
            Tether::new().unwrap(),
            self.folder.join("logs/observer.log"),
        );
        let mut command = Command::new(self.folder.join("new"));
        command.args(["observer", "--api-listen", "127.0.0.1:0"]);
        let _observer = tether
            .spawn(command.current_dir(&self.mesh.network.folder), &log)
            .unwrap();
        self.until(0..1, |_| fs::read_to_string(&log).unwrap().contains(words))
            .await;
    }

    pub fn data(&self, index: usize) -> PathBuf {
        self.mesh.network.disk(Node::Validator(index))
    }

    pub fn log(&self, index: usize) -> String {
        fs::read_to_string(self.folder.join(format!("logs/validator-{index}.log"))).unwrap()
    }

    /// Stops the mesh and removes its files, which a test that fails leaves under `target/tmp`.
    pub fn clear_away(self) {
        drop(self.mesh);
        fs::remove_dir_all(self.folder).unwrap();
    }
}

/// Makes another release out of `old`, by rewriting the names of its formats in its file.
fn derive(folder: &Path, name: &str, changes: &[(&str, &str)]) {
    let mut bytes = fs::read(folder.join("old")).unwrap();
    for (from, to) in changes {
        let places = (0..bytes.len()).filter(|&it| bytes[it] == from.as_bytes()[0]);
        let places = Vec::from_iter(places.filter(|&it| bytes[it..].starts_with(from.as_bytes())));
        assert!(!places.is_empty(), "the program does not hold {from}");
        for place in places {
            bytes[place..][..from.len()].copy_from_slice(to.as_bytes());
        }
    }
    // A program that this process had written could be busy, if another test forked meanwhile.
    fs::write(folder.join("bytes"), bytes).unwrap();
    install(folder, &["bytes", name]);
}

fn install(folder: &Path, arguments: &[&str]) {
    let status = Command::new("install")
        .args(arguments)
        .current_dir(folder)
        .status();
    assert!(status.unwrap().success());
}
