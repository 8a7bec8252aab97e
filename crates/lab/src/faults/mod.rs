//! Injects a script of faults into a running mesh, and records when each really took effect.

mod chaos;
mod faulty;

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tidemark_client::unix_ms;
use tidemark_types::files::read_text;
use tokio::task::{JoinHandle, spawn_blocking};

pub use self::chaos::Chaos;
pub use self::faulty::{Culprits, Faulty, How, Spell};
use crate::clock::sleep_until_ms;
use crate::links::Conditions;
use crate::mesh::{DataFolder, Mesh, Node};
use crate::workload::{Action, PlannedFault};

/// How long to wait for a validator to recover from a lost disk. It sits out four epochs and
/// refetches its history, which may be hours long.
const RECOVERY_EPOCHS: u32 = 25;
const RECOVERY_SLACK: Duration = Duration::from_secs(60);
/// Time for a backup to finish, so that all of it is an epoch older than the kill.
const BACKUP_MS: u64 = 500;

/// Plays faults on one mesh.
pub struct Player<'a> {
    mesh: &'a Mesh,
    seed: u64,
    played: Mutex<Vec<PlannedFault>>,
}

/// One line of a script, or the backup that a later rollback needs.
#[derive(Debug, PartialEq)]
enum Cue<'a> {
    Act(&'a Action),
    BackUp(usize),
}

/// Backups under way or done, by the script's line that restores them and by validator.
type Backups = BTreeMap<(usize, usize), JoinHandle<std::io::Result<DataFolder>>>;

impl<'a> Player<'a> {
    /// The seed says where disks are damaged.
    pub fn new(mesh: &'a Mesh, seed: u64) -> Self {
        Self {
            mesh,
            seed,
            played: Mutex::default(),
        }
    }

    /// The faults injected so far, in Unix time. A fault is timed when it is complete and a repair
    /// when it begins, so the mesh was certainly as broken as the record says.
    pub fn played(&self) -> Vec<PlannedFault> {
        self.played.lock().clone()
    }

    /// Plays a script whose times count from `origin_ms`. Any wait for a validator to recover
    /// delays the rest of the script by the same time.
    pub async fn play(&self, script: &[PlannedFault], mut origin_ms: u64) -> Result<()> {
        let mut backups = Backups::new();
        for (at_ms, line, cue) in cues(script, self.epoch_ms().into()) {
            let due_ms = origin_ms.saturating_add_signed(at_ms);
            sleep_until_ms(due_ms).await;
            match cue {
                Cue::BackUp(validator) => {
                    let disk = self.mesh.disk(Node::Validator(validator));
                    let backup = spawn_blocking(move || disk.back_up(&format!("backup-{line}")));
                    backups.insert((line, validator), backup);
                }
                Cue::Act(action) => {
                    let begun_ms = unix_ms();
                    self.act(action, line, &mut backups).await?;
                    self.note(action, begun_ms)?;
                    if let Action::AwaitWhole { .. } | Action::Replace { .. } = action {
                        origin_ms += unix_ms().saturating_sub(due_ms);
                    }
                }
            }
        }
        Ok(())
    }

    fn note(&self, action: &Action, begun_ms: u64) -> Result<()> {
        use Action::{AwaitWhole, Kill, KillAnchor, Partition, Pause, StepClock};
        let at_ms = match action {
            Kill { .. } | Pause { .. } | Partition { .. } | KillAnchor | AwaitWhole { .. } => {
                unix_ms()
            }
            // A step forward is timed at its start and a step back at its end, so that no clock
            // was ever further ahead than the record says.
            StepClock { by_ms: ..0, .. } => unix_ms(),
            _ => begun_ms,
        };
        eprintln!("fault: {}", serde_json::to_string(action)?);
        self.played.lock().push(PlannedFault {
            at_ms,
            action: action.clone(),
        });
        Ok(())
    }

    async fn act(&self, action: &Action, line: usize, backups: &mut Backups) -> Result<()> {
        let nodes = nodes(action);
        match action {
            Action::Kill { .. } | Action::KillAnchor => self.mesh.kill(&nodes),
            Action::Restart { .. } | Action::RestartAnchor => {
                self.restart(&nodes, |_| Ok(())).await?;
            }
            Action::Wipe { .. } | Action::WipeAnchor => {
                self.restart(&nodes, |disk| disk.wipe()).await?;
            }
            Action::Damage { .. } => {
                let mut rng = ChaCha8Rng::seed_from_u64(self.seed);
                rng.set_stream(self.played.lock().len() as u64);
                self.restart(&nodes, move |disk| disk.damage(&mut rng))
                    .await?;
            }
            Action::Rollback { validators } => {
                for &validator in validators {
                    let backup = backups
                        .remove(&(line, validator))
                        .context("no backup")?
                        .await??;
                    let restore = move |disk: DataFolder| disk.restore(&backup);
                    self.restart(&[Node::Validator(validator)], restore).await?;
                }
            }
            Action::AwaitWhole { .. } => {
                let epoch = Duration::from_millis(self.epoch_ms().into());
                for node in nodes {
                    self.mesh
                        .until_ready(node, epoch * RECOVERY_EPOCHS + RECOVERY_SLACK)
                        .await?;
                }
            }
            Action::Replace { validators } => self.mesh.replace(validators).await?,
            Action::Pause { .. } | Action::Resume { .. } => {
                let paused = matches!(action, Action::Pause { .. });
                nodes
                    .into_iter()
                    .try_for_each(|node| self.mesh.set_paused(node, paused))?;
            }
            Action::Partition { sides } => self.change_links(|now| now.sides = sides.clone())?,
            Action::StepClock { by_ms, .. } => {
                nodes
                    .into_iter()
                    .try_for_each(|node| self.mesh.step_clock(node, *by_ms))?;
            }
            Action::Stretch { by_ms } => {
                self.change_links(|now| now.stretch = Duration::from_millis(*by_ms))?;
            }
            Action::Heal => self.change_links(|now| now.sides.clear())?,
        }
        Ok(())
    }

    /// Kills these processes, applies `change` to each one's data folder, and starts them again.
    async fn restart(
        &self,
        nodes: &[Node],
        change: impl FnMut(DataFolder) -> std::io::Result<()> + Send + 'static,
    ) -> Result<()> {
        self.mesh.kill(nodes);
        let disks: Vec<_> = nodes.iter().map(|&node| self.mesh.disk(node)).collect();
        spawn_blocking(move || disks.into_iter().try_for_each(change)).await??;
        nodes.iter().try_for_each(|&node| self.mesh.launch(node))
    }

    fn change_links(&self, change: impl FnOnce(&mut Conditions)) -> Result<()> {
        self.mesh
            .links
            .as_ref()
            .context("this mesh was started without links")?
            .change(change);
        Ok(())
    }

    fn epoch_ms(&self) -> u32 {
        self.mesh.network.genesis.charter().epoch_ms
    }
}

/// Reads a JSON list of faults, and puts it in order of time.
pub fn read_script(path: &Path) -> Result<Vec<PlannedFault>> {
    let mut script: Vec<PlannedFault> = serde_json::from_str(&read_text(path)?)
        .with_context(|| format!("can't read faults from {}", path.display()))?;
    script.sort_by_key(|fault| fault.at_ms);
    Ok(script)
}

/// Whether playing this script takes links between the validators.
pub fn needs_links(script: &[PlannedFault]) -> bool {
    use Action::{Heal, Partition, Stretch};
    script
        .iter()
        .any(|fault| matches!(fault.action, Partition { .. } | Heal | Stretch { .. }))
}

/// Whether playing this script takes a wall clock for each process.
pub fn needs_clocks(script: &[PlannedFault]) -> bool {
    script
        .iter()
        .any(|fault| matches!(fault.action, Action::StepClock { .. }))
}

/// For each validator that this script replaces, in order, its index.
pub fn newcomers(script: &[PlannedFault]) -> Vec<usize> {
    let places = |fault: &PlannedFault| match &fault.action {
        Action::Replace { validators } => validators.clone(),
        _ => Vec::new(),
    };
    script.iter().flat_map(places).collect()
}

/// The processes that an action names.
pub fn nodes(action: &Action) -> Vec<Node> {
    use Action::*;
    match action {
        Kill { validators }
        | Restart { validators }
        | Wipe { validators }
        | Rollback { validators }
        | Damage { validators }
        | AwaitWhole { validators }
        | Replace { validators }
        | StepClock { validators, .. }
        | Pause { validators }
        | Resume { validators } => validators.iter().copied().map(Node::Validator).collect(),
        Partition { sides } => sides.concat().into_iter().map(Node::Validator).collect(),
        Heal | Stretch { .. } => Vec::new(),
        KillAnchor | RestartAnchor | WipeAnchor => vec![Node::Anchor],
    }
}

/// The script in order of time, with a backup an epoch before each kill that ends in a rollback.
fn cues(script: &[PlannedFault], epoch_ms: u64) -> Vec<(i64, usize, Cue<'_>)> {
    let mut cues = Vec::new();
    for (line, fault) in script.iter().enumerate() {
        cues.push((fault.at_ms as i64, line, Cue::Act(&fault.action)));
        let Action::Rollback { validators } = &fault.action else {
            continue;
        };
        for &validator in validators {
            let kills = |earlier: &&PlannedFault| matches!(&earlier.action, Action::Kill { validators } if validators.contains(&validator));
            let killed_ms = script[..line].iter().rfind(kills).unwrap_or(fault).at_ms;
            let at_ms = killed_ms as i64 - (epoch_ms + BACKUP_MS) as i64;
            cues.push((at_ms, line, Cue::BackUp(validator)));
        }
    }
    cues.sort_by_key(|&(at_ms, ..)| at_ms);
    cues
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rollback_restores_a_backup_from_over_an_epoch_before_the_kill() {
        let script = [
            PlannedFault {
                at_ms: 30_000,
                action: Action::Kill {
                    validators: vec![1, 2],
                },
            },
            PlannedFault {
                at_ms: 90_000,
                action: Action::Rollback {
                    validators: vec![2],
                },
            },
        ];
        assert_eq!(cues(&script, 12_000)[0], (17_500, 1, Cue::BackUp(2)));
    }
}
