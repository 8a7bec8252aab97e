//! The size of a workload and the faults that go with it: the content of `workload.json`.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tidemark_types::Registry;

/// The built-in workloads, which are generated from a seed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Workload {
    /// 40,000 submitters on 2,000 projects: 10,000 submissions a second.
    Quarry,
    /// Quarry, with half of each epoch's submissions sent within one second.
    Burst,
    /// Quarry, with every client sending to 9 validators at once.
    Fanout,
    /// Quarry with ten times the submitters and projects.
    Tenfold,
    /// Quarry, with a quarter of each epoch's submissions sent in its last 200 ms.
    Cutoff,
    /// Quarry, where each submitter has its own connection and waits for its verified outcomes.
    Outcomes,
    /// Quarry, with 60% of each epoch sent within one second and the rest within the next two.
    /// Every fifth epoch has 1.4 times the submissions.
    Wave,
    /// Wave, where each submitter has its own connections and waits for its verified outcomes.
    Crowd,
}

impl Workload {
    /// Whether each epoch's traffic comes within three seconds.
    pub(crate) fn is_wave(self) -> bool {
        matches!(self, Self::Wave | Self::Crowd)
    }

    /// This workload at its full size. On a small machine, scale the result down before generating
    /// the traffic.
    pub fn spec(self, validators: usize, epochs: u64) -> Spec {
        let (name, size) = match self {
            Self::Quarry => ("quarry", 1),
            Self::Burst => ("burst", 1),
            Self::Fanout => ("fanout", 1),
            Self::Tenfold => ("tenfold", 10),
            Self::Cutoff => ("cutoff", 1),
            Self::Outcomes => ("outcomes", 1),
            Self::Wave => ("wave", 1),
            Self::Crowd => ("crowd", 1),
        };
        Spec {
            name: name.to_owned(),
            validators,
            submitters: 40_000 * size,
            projects: 2_000 * size,
            epochs,
            epoch_ms: 12_000,
            await_outcomes: matches!(self, Self::Outcomes | Self::Crowd),
            faults: Vec::new(),
        }
    }
}

/// The mesh that a trace needs, how long it lasts, and what goes wrong meanwhile.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spec {
    /// What reports call the workload.
    pub name: String,
    /// How many validators the mesh has.
    pub validators: usize,
    /// How many submitters are registered.
    pub submitters: u32,
    /// How many projects are registered.
    pub projects: u32,
    /// How many epochs are measured.
    pub epochs: u64,
    /// The length of an epoch.
    pub epoch_ms: u64,
    /// Whether each submitter has its own connections, and waits for the outcome of all it sends.
    #[serde(default)]
    pub await_outcomes: bool,
    /// What to do to the mesh, timed from the start of the trace's epoch 0.
    #[serde(default)]
    pub faults: Vec<PlannedFault>,
}

impl Spec {
    /// The same traffic from `share` as many submitters, on `share` as many projects.
    #[must_use]
    pub fn scaled(self, share: f64) -> Self {
        let scale = |count: u32| ((f64::from(count) * share).round() as u32).max(1);
        Self {
            submitters: scale(self.submitters),
            projects: scale(self.projects),
            ..self
        }
    }

    /// The time from the start of the first epoch to the cutoff of the last.
    pub fn duration_ms(&self) -> u64 {
        self.epochs.saturating_mul(self.epoch_ms)
    }

    /// A generous guess at how long it takes to make the rows of the first epoch.
    pub(crate) fn preparation_ms(&self) -> u64 {
        const SUBMITTERS_PER_MS: u64 = 200;
        u64::from(self.submitters) / SUBMITTERS_PER_MS
    }

    pub(super) fn check(&self) -> Result<()> {
        ensure!(
            self.validators > 0 && self.submitters > 0 && self.projects > 0 && self.epoch_ms > 0,
            "validators, submitters, projects and epoch_ms must each be at least 1"
        );
        let most = (Registry::MOST_SUBMITTERS, Registry::MOST_PROJECTS);
        ensure!(
            self.submitters <= most.0 && self.projects <= most.1,
            "a network has at most {} submitters and {} projects",
            most.0,
            most.1
        );
        Ok(())
    }
}

/// Parses the value of `--scale`.
pub(crate) fn scale(text: &str) -> Result<f64, &'static str> {
    let factor = text.parse().ok().filter(|factor| *factor > 0.0);
    factor.ok_or("it must be a number above 0")
}

/// One thing done to the mesh, and when.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlannedFault {
    /// In a trace, the time since the start of its epoch 0. In a record, Unix time.
    pub at_ms: u64,
    /// What is done.
    #[serde(flatten)]
    pub action: Action,
}

/// What can be done to a mesh. Validators are named by their index in the genesis.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "action", rename_all = "snake_case")]
#[expect(missing_docs, reason = "each variant's sentence covers its fields")]
pub enum Action {
    /// Kill these validators without warning.
    Kill { validators: Vec<usize> },
    /// Start them again on their own disks.
    Restart { validators: Vec<usize> },
    /// Start them again on empty disks.
    Wipe { validators: Vec<usize> },
    /// Start them again on copies of their disks from an epoch or more before the kill.
    Rollback { validators: Vec<usize> },
    /// Start them again on corrupted disks.
    Damage { validators: Vec<usize> },
    /// Delay the later faults until these validators have recovered from a lost disk.
    AwaitWhole { validators: Vec<usize> },
    /// Replace these validators with new processes that have new keys and empty disks, through a
    /// real amendment. Later faults wait until the new committee has signed a batch, and their
    /// indexes then refer to the new processes.
    Replace { validators: Vec<usize> },
    /// Freeze them, with their connections left open.
    Pause { validators: Vec<usize> },
    /// Let paused validators run again.
    Resume { validators: Vec<usize> },
    /// Cut the links between these sides, replacing any earlier partition. The validators that are
    /// not listed form one more side. Clients and the anchor log still reach every validator.
    Partition { sides: Vec<Vec<usize>> },
    /// End the partition.
    Heal,
    /// Move their wall clocks by this much, forward or back. Steps add up, and survive a restart.
    StepClock { validators: Vec<usize>, by_ms: i64 },
    /// Add this delay to every link between validators, each way. It replaces any earlier stretch.
    Stretch { by_ms: u64 },
    /// Kill the anchor log without warning.
    KillAnchor,
    /// Start the anchor log again on its own disk.
    RestartAnchor,
    /// Start the anchor log again on an empty disk.
    WipeAnchor,
}
