//! The validator's side of an upgrade: it reads the plan, and does what the rule decides.

use std::convert::Infallible;
use std::env;
use std::mem::replace;
use std::path::PathBuf;
use std::process::Command;
use std::sync::{Arc, Once, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Error, Result, bail, ensure};
use parking_lot::Mutex;
use tidemark_client::{printable, unix_ms};
use tidemark_protocol::ShellInput;
use tidemark_store::Folder;
use tidemark_types::api::UpgradeStage;
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tracing::{info, warn};

use super::contact::{Contact, Look, Reach};
use super::exec::{Installed, exec_leaving};
use super::plan::{Plan, Program, Programs, Stage};
use super::programs::{Shelf, this_release};
use super::quorum;
use super::rule::{Step, decide};
use crate::owner::refuse_root;
use crate::timers::{FILE_POLL, LONGEST_UPGRADE_CHECK, SWITCH_POLL};
use crate::{Config, Handle};

/// For how many epochs a check at a switch counts.
const PASS_EPOCHS: u32 = 12;

/// Carries out the plan in one run of a validator.
pub struct Upgrader {
    shelf: Shelf,
    keeps_program: bool,
    /// What the run had seen when it began.
    unlinked: Contact,
    /// When the next program was last checked at a switch, and whether it passed.
    last_check: Mutex<Option<(Instant, bool)>>,
    /// Whether the operator has been told that there is no copy to go back to.
    warned: Once,
}

impl Upgrader {
    /// Hands the process to the program that should run, and returns if that is this one.
    /// With `may_follow`, the other program [hands it back](crate::upgrade_missed) if the peers run this one.
    pub fn start(config: &Config, may_follow: bool) -> Result<Self> {
        let (shelf, began_ms) = (Shelf::of(config), unix_ms());
        let this = Self {
            unlinked: Contact::new(shelf.runs_copy(), began_ms),
            shelf,
            keeps_program: config.keep_program,
            last_check: Mutex::default(),
            warned: Once::new(),
        };
        let (shelf, me) = (&this.shelf, this_release());
        let programs = shelf.read()?;
        let step = decide(&programs, &me, unix_ms(), this.unlinked);
        if let Step::Run(program) = step
            && !shelf.lacks_way_back(&program, &programs, &me)
        {
            refuse_root(&config.key)?;
            let Err(error) = this.hand_over(&program, &programs, may_follow);
            if !programs.is_current(&me) {
                let (release, record) = (program.release, shelf.record().display());
                bail!(
                    "this validator must run {release}, and cannot ({error:#}): install that \
                     release, or delete {record} if the other validators run {me}"
                );
            }
            this.call_off(&program, error)?;
        }
        Ok(this)
    }

    fn hand_over(
        &self,
        program: &Program,
        programs: &Programs,
        may_follow: bool,
    ) -> Result<Infallible> {
        let (shelf, me) = (&self.shelf, this_release());
        let copy = shelf.copy_of(program)?;
        self.renew_next(programs)?;
        // The current program may not leave without a copy to come back to.
        if let Some(current) = programs.current.as_ref().filter(|it| it.release == me)
            && shelf.copy_of(current).is_err()
        {
            shelf.change(|programs| self.take(Step::Adopt, programs))?;
        }
        info!(program = %program.release, "handing over to another program");
        Err(exec_leaving(copy, may_follow.then(Installed::this)).into())
    }

    /// A new data folder, or one from a backup, lacks the next program's copy, which the other cannot make.
    fn renew_next(&self, programs: &Programs) -> Result<()> {
        let (shelf, me) = (&self.shelf, this_release());
        let is_lost = |it: &Plan| {
            it.stage == Stage::Ready
                && it.program.release == me
                && shelf.copy_of(&it.program).is_err()
        };
        if !programs.next.as_ref().is_some_and(is_lost) {
            return Ok(());
        }
        shelf.change(|programs| {
            if let Some(plan) = programs.next.as_mut().filter(|it| is_lost(it)) {
                plan.program = shelf.keep(me.clone())?;
            }
            Ok(())
        })
    }

    /// Records that the switch to this program cannot be made.
    fn call_off(&self, program: &Program, why: Error) -> Result<Programs> {
        warn!(program = %program.release, "the upgrade is off: {why:#}");
        self.shelf.change(|programs| {
            if let Some(plan) = programs.next.as_mut().filter(|it| it.program == *program) {
                plan.call_off(unix_ms(), format!("{why:#}"));
            }
            Ok(programs.clone())
        })
    }

    /// Follows the plan, and returns when the process must start afresh as another program, or a
    /// write has failed.
    pub async fn watch(self, handle: &Handle, folder: &Folder, founders: &[String]) -> Result<()> {
        let report = &handle.report;
        let mut contact = self.unlinked;
        let (this, me) = (Arc::new(self), this_release());
        let (mut is_first, mut was_read, mut is_due) = (true, true, false);
        // One that cannot tell what the others run keeps to the current program.
        let mut is_current = false;
        loop {
            let status = report.status();
            let (has_seat, genesis) = (quorum::has_seat(&status), handle.history.genesis());
            let reach = if has_seat && report.is_awake() {
                quorum::linked(&status)
            } else if !has_seat
                && is_due
                && quorum::is_reported(&genesis, founders)
                    .await
                    .unwrap_or(is_current)
            {
                Reach::Quorum
            } else {
                Reach::Few
            };
            contact.is_left_on_trial |= report.of_seat(|it| it.is_left_on_trial);
            contact.peers_reach_all = report.of_seat(|it| it.peers_reach_all);
            contact.note(Look {
                ms: unix_ms(),
                reach,
                epoch: status.epoch,
                next: status.next,
            });

            let upgrader = this.clone();
            let step = spawn_blocking(move || {
                let programs = upgrader.shelf.read()?;
                anyhow::Ok(upgrader.step(programs, contact, is_first))
            });
            match step.await? {
                Ok(stepped) => {
                    let Some(programs) = stepped? else {
                        return Ok(());
                    };
                    let was_current = replace(&mut is_current, programs.is_current(&me));
                    if is_current && !was_current {
                        folder.raise_label()?;
                        handle.inbox.news(ShellInput::UpgradeComplete);
                    }
                    let mut shown = programs.status(&me);
                    if let (Some(shown), Some((_, false))) = (&mut shown, *this.last_check.lock()) {
                        shown.stage = UpgradeStage::WentBack;
                    }
                    report.upgrading(shown);
                    is_due = programs.is_due_at(unix_ms() + FILE_POLL.as_millis() as u64);
                    (is_first, was_read) = (false, true);
                }
                // A failed read has changed nothing, so it can be tried again.
                Err(error) if was_read => {
                    warn!("cannot keep track of upgrades: {error:#}");
                    report.upgrading(None);
                    was_read = false;
                }
                Err(_) => {}
            }
            let is_urgent = is_due && has_seat;
            sleep(if is_urgent { SWITCH_POLL } else { FILE_POLL }).await;
        }
    }

    /// Takes the step that is due. Returns what is then on record, unless another program must run.
    fn step(
        &self,
        mut programs: Programs,
        contact: Contact,
        is_first: bool,
    ) -> Result<Option<Programs>> {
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
        if let Some(plan) = programs
            .next
            .as_ref()
            .filter(|it| is_first && it.stage == Stage::Ready)
            && plan.program.release != me
            && let Err(why) = shelf.copy_of(&plan.program)
        {
            programs = self.call_off(&plan.program, why)?;
        }
        if is_first && !contact.is_copy {
            self.renew_next(&programs)?;
        }
        if !programs.is_due_at(unix_ms()) {
            *self.last_check.lock() = None;
        }
        match due(&programs) {
            Step::Run(next) if programs.is_current(&me) && !self.has_passed(&next, &programs) => {
                return Ok(Some(programs));
            }
            Step::Run(current) if shelf.lacks_way_back(&current, &programs, &me) => {
                self.warned.call_once(|| {
                    warn!(program = %current.release, "there is no quorum, and no copy of the program to go back to: install it if the other validators run it");
                });
                return Ok(Some(programs));
            }
            Step::Run(_) => {
                if programs.next.is_some_and(|it| it.findings.in_use.is_some()) {
                    shelf.change(|programs| {
                        programs.leave(unix_ms());
                        Ok(())
                    })?;
                }
                return Ok(None);
            }
            Step::Stay => return Ok(Some(programs)),
            _ => {}
        }
        // An operator may have changed the plan since it was read.
        shelf.change(|programs| {
            self.take(due(programs), programs)?;
            Ok(Some(programs.clone()))
        })
    }

    /// Whether the next program has lately passed a check. If not, this makes one, since the first may be
    /// months old, and the settings may have broken since. A failure may pass, so it ends no plan.
    ///
    /// A check may be slow, so only a later decision acts on it. To the rule it may look like a pause,
    /// so a pass must outlast the turns that the rule then waits.
    fn has_passed(&self, next: &Program, programs: &Programs) -> bool {
        let epoch_ms = programs.next.as_ref().map_or(0, |it| it.epoch_ms);
        let lasts = LONGEST_UPGRADE_CHECK + PASS_EPOCHS * Duration::from_millis(epoch_ms.into());
        let last = *self.last_check.lock();
        match last {
            Some((at, true)) if at.elapsed() < lasts => return true,
            Some((at, false)) if at.elapsed() < FILE_POLL => return false,
            _ => {}
        }
        let outcome = self.shelf.copy_of(next).and_then(run_check);
        *self.last_check.lock() = Some((Instant::now(), outcome.is_ok()));
        if let (Err(why), None | Some((_, true))) = (outcome, last) {
            warn!(program = %next.release, "cannot switch to the next program: {why:#}");
        }
        false
    }

    fn take(&self, step: Step, programs: &mut Programs) -> Result<()> {
        match (step, &mut programs.next) {
            (Step::Adopt, _) => {
                let is_complete = programs.adopt(self.shelf.keep(this_release())?);
                if is_complete {
                    info!(program = %this_release(), "the upgrade is complete");
                }
            }
            (Step::Note(findings), Some(plan)) => {
                if plan.findings.in_use.is_none() && findings.in_use.is_some() {
                    info!(program = %this_release(), "the mesh goes on with this program: the other is kept until every validator runs this one");
                }
                plan.findings = findings;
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
    thread::spawn(move || {
        done.send(
            Command::new(program)
                .args(env::args_os().skip(1))
                .arg("--check")
                .output(),
        )
    });
    let output = output
        .recv_timeout(LONGEST_UPGRADE_CHECK)
        .context("its check hangs")?;
    let output =
        output.context("its copy in the data folder cannot be run (is that mounted noexec?)")?;
    let said = printable(String::from_utf8_lossy(&output.stderr).trim());
    ensure!(output.status.success(), "{said} ({})", output.status);
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::path::Path;
    use std::{env, thread};

    use tidemark_types::{Epoch, Hash};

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
        let upgrader = Upgrader::start(&config, false).unwrap();
        upgrader
            .step(upgrader.shelf.read().unwrap(), Contact::default(), false)
            .unwrap();
        assert_eq!(upgrader.shelf.read().unwrap().current, None);
    }

    /// An upgrader in this folder, and a program on its shelf that is this script.
    fn with_script(folder: &Path, script: &str) -> (Upgrader, Program) {
        let config = Config {
            key: folder.join("validator.key"),
            data_dir: folder.into(),
            ..Config::default()
        };
        std::fs::write(&config.key, "").unwrap();
        let (mut release, hash) = (this_release(), Hash::of(script.as_bytes()));
        release.version = "other".into();
        // A file that this process had written could be busy, if another test forked meanwhile.
        let copy = format!("programs/tidemark-{}", &hash.to_string()[..16]);
        std::fs::write(folder.join("script"), script).unwrap();
        let mut install = Command::new("install");
        install.args(["-D", "script", &copy]).current_dir(folder);
        assert!(install.status().unwrap().success());
        let upgrader = Upgrader::start(&config, false).unwrap();
        (upgrader, Program { release, hash })
    }

    #[test]
    fn it_decides_again_after_a_slow_check_and_does_not_repeat_that() {
        let folder = tempfile::tempdir().unwrap();
        let (upgrader, next) = with_script(folder.path(), "#!/bin/sh\nsleep 1.1; mkdir $0.once");
        let current = Program {
            release: this_release(),
            hash: next.hash,
        };
        let mut plan = Plan::new(next, Epoch(1), unix_ms() - 200_000, 1_000_000);
        plan.stage = Stage::Ready;
        let programs = Programs {
            current: Some(current),
            next: Some(plan),
            ..Programs::default()
        };
        let stays = || {
            upgrader
                .step(programs.clone(), Contact::default(), false)
                .unwrap()
                .is_some()
        };
        assert!(stays(), "it left without deciding again");
        assert!(!stays());
    }

    /// A copy of this test hands over to a program that gets SIGHUP before it has any handler.
    #[test]
    fn a_hangup_during_a_switch_does_not_kill_the_validator() {
        const FOLDER: &str = "TIDEMARK_TEST_FOLDER";
        if let Some(folder) = env::var_os(FOLDER) {
            let (upgrader, other) = with_script(folder.as_ref(), "#!/bin/sh\nkill -HUP $$; exit 7");
            let Err(error) = upgrader.hand_over(&other, &Programs::default(), false);
            panic!("{error:#}");
        }
        let folder = tempfile::tempdir().unwrap();
        let mut copy = Command::new("env");
        copy.arg("--default-signal=HUP")
            .arg(env::current_exe().unwrap())
            .args(["--exact", thread::current().name().unwrap()]);
        let status = copy.env(FOLDER, folder.path()).output().unwrap().status;
        assert!(status.code() == Some(7), "it ended with {status}");
    }

    #[test]
    fn the_record_tells_the_release_before_to_take_the_same_turns() {
        let folder = tempfile::tempdir().unwrap();
        let shelf = with_script(folder.path(), "").0.shelf;
        shelf.change(|_| Ok(())).unwrap();
        let record = std::fs::read_to_string(shelf.record()).unwrap();
        assert!(record.contains(r#""has_short_turns": true"#), "{record}");
    }
}
