//! Runs `tidemark bench --trace` on a trace that fits the machine.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use serde_json::Value;
use tidemark_lab::faults::read_script;
use tidemark_lab::links::Conditions;
use tidemark_lab::mesh::{Mesh, MeshSetup, Network};
use tidemark_lab::record::{EpochReport, RunRecord};
use tidemark_lab::workload::{DEFAULT_SEED, Spec, Trace, Workload};
use tidemark_types::Epoch;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_tidemark");
pub const EPOCH_MS: u64 = 4_000;
pub const WORLD: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../data/world-rtt.csv");

/// One run of the benchmark, not yet begun.
pub struct Scenario {
    pub spec: Spec,
}

/// A run that broke no promise and lost no process.
pub struct Run {
    pub report: Value,
    pub record: RunRecord,
    folder: PathBuf,
}

impl Scenario {
    /// Quarry's traffic with no faults: from 150 submissions a second on two cores, to 600.
    pub fn calm(name: &str, epochs: u64) -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let spec = Workload::Quarry
            .spec(7, epochs)
            .scaled(0.0025 * cores.clamp(2, 8) as f64);
        Self {
            spec: Spec {
                name: name.to_owned(),
                epoch_ms: EPOCH_MS,
                ..spec
            },
        }
    }

    /// The same with the faults in `scripts/NAME.json`.
    pub fn scripted(name: &str, epochs: u64) -> Self {
        let scripts = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/scenarios/scripts");
        let mut scenario = Self::calm(name, epochs);
        scenario.spec.faults = read_script(&scripts.join(name).with_extension("json")).unwrap();
        scenario
    }

    /// Runs it with these further options, and fails the test unless the benchmark passes.
    /// Each claim is signed alone, which is the heavier load.
    pub fn run(self, options: &[&str]) -> Run {
        self.run_bundled(&[options, &["--singles"]].concat())
    }

    /// The same, with each request's claims under one signature, unless an option says otherwise.
    pub fn run_bundled(self, options: &[&str]) -> Run {
        let folder = fresh_folder(&self.spec.name);
        let (trace, epochs) = (folder.join("trace"), self.spec.epochs);
        Trace::generate(Workload::Quarry, self.spec, DEFAULT_SEED)
            .save(&trace)
            .unwrap();
        let mut bench = Command::new(PROGRAM);
        bench
            .args(["bench", "--json", "--trace"])
            .arg(trace)
            .arg("--out")
            .arg(&folder);
        let output = bench.args(options).output().unwrap();
        eprintln!(
            "{}see {}",
            String::from_utf8_lossy(&output.stderr),
            folder.display()
        );

        let report: Value = serde_json::from_slice(&output.stdout).expect("there is a report");
        assert!(
            output.status.success(),
            "{:#} {:#}",
            report["violations"],
            report["failures"]
        );
        let run = Run {
            report,
            record: RunRecord::open(&[folder.join("record")]).unwrap(),
            folder,
        };
        assert_eq!(
            run.figure("/epochs"),
            epochs as f64,
            "every epoch is anchored"
        );
        assert_eq!(run.figure("/unsettled"), 0.0, "every receipt is judged");
        assert!(run.figure("/receipted") > 0.0);
        run
    }

    /// Starts the mesh alone, with `first` about to begin, for a test that plays the client itself.
    pub async fn start(self, first: Epoch) -> Mesh {
        let (folder, spec) = (fresh_folder(&self.spec.name), &self.spec);
        let network = Network::found(&folder, spec, DEFAULT_SEED, || {
            Mesh::genesis_ms(spec, first)
        });
        let conditions = Some(Conditions::default());
        let setup = MeshSetup {
            conditions,
            ..MeshSetup::plain(PROGRAM.into(), folder.join("logs"))
        };
        Mesh::start(network.unwrap(), setup).await.unwrap()
    }
}

/// Stops a mesh from [`Scenario::start`], and removes its files.
pub fn clear_away(mesh: Mesh) {
    let folder = mesh.network.folder.clone();
    drop(mesh);
    fs::remove_dir_all(folder).unwrap();
}

impl Run {
    /// A number in the report, by its JSON pointer.
    pub fn figure(&self, pointer: &str) -> f64 {
        let figure = self.report.pointer(pointer).and_then(Value::as_f64);
        figure.unwrap_or_else(|| panic!("the report has no number at {pointer}"))
    }

    /// One field of each item of a list in the report.
    pub fn series(&self, list: &str, field: &str) -> Vec<f64> {
        let items = self.report[list]
            .as_array()
            .expect("the report has this list");
        items
            .iter()
            .map(|item| item[field].as_f64().expect("each item has this field"))
            .collect()
    }

    #[track_caller]
    pub fn assert_all_but_a_thousandth_receipted(&self) {
        let share = self.figure("/receipted") / self.figure("/sent");
        assert!(
            share >= 0.999,
            "{share} were receipted; the rest: {}",
            self.report["refusals"]
        );
    }

    /// Checks that the run had an outage to resume from. The audit has already checked how long the
    /// resumption took.
    #[track_caller]
    pub fn assert_resumed_within_two_epochs(&self) {
        let epoch_ms = f64::from(self.record.genesis.charter().epoch_ms);
        assert!(self.figure("/resume_ms") <= 2.0 * epoch_ms);
    }

    /// At the end these validators served every epoch that was under load.
    #[track_caller]
    pub fn assert_whole_history_at(&self, validators: &[u8]) {
        let last = self.record.measured.end.minus(1);
        for &index in validators {
            let lacks = |report: &&EpochReport| matches!(report, EpochReport::NotFinal(who, epoch) if who.0 == index && *epoch <= last);
            let has_last = |report: &EpochReport| matches!(report, EpochReport::Final(who, seen) if who.0 == index && seen.epoch == last);
            assert_eq!(self.record.reports.iter().find(lacks), None);
            assert!(
                self.record.reports.iter().any(has_last),
                "validator {index} lacks {last}"
            );
        }
    }

    /// What the validators say that they sent is about what the kernel counted.
    #[track_caller]
    pub fn assert_egress_is_what_passed_the_uplinks(&self) {
        let queues = self.read("logs/uplinks.log");
        let bytes = |text: &str| text.split(' ').next().unwrap().parse::<f64>().unwrap();
        let passed_mb = queues.split("Sent ").skip(1).map(bytes).sum::<f64>() / 1e6;
        let said_mb = self.figure("/egress_mb");
        // The kernel also counts Ethernet's headers, packets sent again, and the mesh's start.
        assert!(
            (0.75..1.05).contains(&(said_mb / passed_mb)),
            "{said_mb} MB of {passed_mb}"
        );
    }

    pub fn gaps(&self) -> usize {
        self.record
            .batches
            .iter()
            .filter(|batch| batch.header.is_gap())
            .count()
    }

    /// A file that the run kept.
    pub fn read(&self, path: &str) -> String {
        fs::read_to_string(self.folder.join(path)).unwrap()
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            fs::remove_dir_all(&self.folder).unwrap();
        }
    }
}

/// An empty folder under `target/tmp`.
pub fn fresh_folder(name: &str) -> PathBuf {
    let folder = Path::new(env!("CARGO_TARGET_TMPDIR")).join(name);
    if folder.exists() {
        fs::remove_dir_all(&folder).unwrap();
    }
    fs::create_dir_all(&folder).unwrap();
    folder
}
