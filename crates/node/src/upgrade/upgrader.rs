//! The validator's side of an upgrade: it reads the plan, and does what the rule decides.

use std::env;
use std::io;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::{Arc, mpsc};
use std::thread;

use anyhow::{Context, Result, ensure};
use tidemark_client::{printable, unix_ms};
use tidemark_store::Folder;
use tidemark_types::api::{State, Status};
use tidemark_types::{Committee, Hash};
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tracing::{info, warn};

use super::programs::{OWN_FILE, Shelf, this_release};
use super::rule::{Contact, Programs, Stage, Step, decide};
use crate::Config;
use crate::report::Report;
use crate::timers::{FILE_POLL, LONGEST_UPGRADE_CHECK, SWITCH_POLL};

/// Replaces this process with the same command, run by this program. It returns only if that fails.
pub fn exec(program: PathBuf) -> io::Error {
    same_command(program).exec()
}

fn same_command(program: PathBuf) -> Command {
    let mut command = Command::new(program);
    command.args(env::args_os().skip(1));
    command
}

/// Carries out the plan in one run of a validator.
pub struct Upgrader {
    shelf: Shelf,
    keeps_program: bool,
    /// The program that should have run at this start, if it could not.
    unusable: Option<Hash>,
}

impl Upgrader {
    /// Hands the process to the program that should run. It returns if that is this one, or cannot
    /// be run.
    pub fn start(config: &Config) -> Result<Self> {
        let shelf = Shelf::of(config);
        let mut unusable = None;
        if let Step::Run(program) = decide(
            &shelf.read()?,
            &this_release(),
            unix_ms(),
            Contact::default(),
        ) {
            info!(program = %program.release, "handing over to another program");
            let (Ok(error) | Err(error)) = shelf.copy_of(&program).map(|it| exec(it).into());
            warn!(program = %program.release, "going on without the program that should run: {error:#}");
            unusable = Some(program.hash);
        }
        Ok(Self {
            shelf,
            keeps_program: config.keep_program,
            unusable,
        })
    }

    /// Follows the plan, and returns when the process must start afresh as another program.
    pub async fn watch(self, report: &Report, folder: &Folder) {
        let (this, me) = (Arc::new(self), this_release());
        let (mut contact, mut is_first, mut last_error) = (Contact::default(), true, String::new());
        loop {
            let status = report.status();
            let has_quorum = report.is_awake() && has_quorum(&status);
            contact.note(unix_ms(), has_quorum, status.epoch, status.next);
            for batch in status
                .recent
                .iter()
                .filter(|it| it.epoch >= status.era_from)
            {
                if status
                    .validator
                    .is_some_and(|it| batch.digests.contains(it))
                {
                    contact.note_own_digest(batch.epoch);
                }
            }

            let upgrader = this.clone();
            let mut pause = FILE_POLL;
            let step = async {
                let programs = spawn_blocking(move || upgrader.step(contact, is_first)).await??;
                if programs.as_ref().is_some_and(|it| it.is_current(&me)) {
                    folder.raise_label()?;
                }
                anyhow::Ok(programs)
            };
            match step.await {
                Ok(None) => return,
                Ok(Some(programs)) => {
                    report.upgrading(programs.status(&me));
                    if programs.is_due_at(unix_ms() + FILE_POLL.as_millis() as u64) {
                        pause = SWITCH_POLL;
                    }
                }
                Err(error) if format!("{error:#}") == last_error => {}
                Err(error) => {
                    last_error = format!("{error:#}");
                    warn!("cannot keep track of upgrades: {last_error}");
                }
            }
            is_first = false;
            sleep(pause).await;
        }
    }

    /// Takes the step that is due. Returns what is then on record, unless another program must run.
    fn step(&self, contact: Contact, is_first: bool) -> Result<Option<Programs>> {
        let (shelf, me) = (&self.shelf, this_release());
        let due = |programs: &Programs| match decide(programs, &me, unix_ms(), contact) {
            // The copy may have been lost with the last disk.
            Step::Stay if is_first && programs.is_current(&me) => Step::Adopt,
            // Later on, the operator may have deleted the record on purpose.
            Step::Stay if is_first && self.keeps_program && programs.current.is_none() => {
                Step::Adopt
            }
            step => step,
        };
        let programs = shelf.read()?;
        match due(&programs) {
            Step::Run(program) if Some(program.hash) != self.unusable => return Ok(None),
            Step::Run(_) | Step::Stay => return Ok(Some(programs)),
            _ => {}
        }
        // An operator may have changed the plan since it was read.
        shelf.change(|programs| {
            self.take(due(programs), programs)?;
            Ok(Some(programs.clone()))
        })
    }

    fn take(&self, step: Step, programs: &mut Programs) -> Result<()> {
        match (step, &mut programs.next) {
            (Step::Adopt, next) => {
                let me = self.shelf.keep(this_release())?;
                if next
                    .take_if(|it| it.program.release == me.release)
                    .is_some()
                {
                    info!(program = %me.release, "the upgrade is complete");
                }
                programs.current = Some(me);
            }
            (Step::Check, Some(plan)) => {
                let checked = self.shelf.keep(this_release()).and_then(|me| {
                    programs.current = Some(me);
                    run_check(self.shelf.copy_of(&plan.program)?)
                });
                plan.stage = match checked {
                    Ok(()) => Stage::Ready,
                    Err(why) => Stage::Refused(format!("{why:#}")),
                };
                let (program, epoch) = (&plan.program.release, plan.epoch);
                info!(%program, %epoch, outcome = ?plan.stage, "checked the next program");
            }
            (Step::GiveUp, Some(plan)) => {
                plan.stage = Stage::WentBack;
                warn!(program = %plan.program.release, "the upgrade is off, since the mesh goes on without it");
            }
            _ => {}
        }
        Ok(())
    }
}

/// Has a program check this validator, with the arguments and in the sandbox that it would get.
fn run_check(program: PathBuf) -> Result<()> {
    let (done, output) = mpsc::channel();
    thread::spawn(move || done.send(same_command(program).arg("--check").output()));
    let output = output
        .recv_timeout(LONGEST_UPGRADE_CHECK)
        .context("its check hangs")?;
    let output = output.context("its copy in the data folder cannot be run")?;
    let said = printable(String::from_utf8_lossy(&output.stderr).trim());
    ensure!(output.status.success(), "{said} ({})", output.status);
    Ok(())
}

/// Whether a quorum speaks this program's format. A process with no seat has no peers to ask, and
/// need only be able to follow the batches.
fn has_quorum(status: &Status) -> bool {
    let reached = 1 + status.peers.iter().filter(|it| it.reachable).count();
    Committee::new(1 + status.peers.len()).is_some_and(|it| reached >= it.quorum())
        || matches!(status.state, State::Observing | State::Benched)
}

/// This program's file. One that has been replaced or deleted has only a name under `/proc` left.
pub fn own_file() -> PathBuf {
    let file = env::current_exe().ok().filter(|it| it.exists());
    file.unwrap_or_else(|| OWN_FILE.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// That is how an operator has the installed program run at the next start.
    #[test]
    fn a_record_that_is_deleted_while_the_validator_runs_stays_deleted() {
        let folder = tempfile::tempdir().unwrap();
        let config = Config {
            key: folder.path().join("validator.key"),
            data_dir: folder.path().join("data"),
            keep_program: true,
            ..Config::default()
        };
        std::fs::write(&config.key, "").unwrap();
        let upgrader = Upgrader::start(&config).unwrap();
        upgrader.step(Contact::default(), false).unwrap();
        assert_eq!(upgrader.shelf.read().unwrap().current, None);
    }
}
