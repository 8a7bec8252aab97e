//! The operator's side of an upgrade, which the next program runs beside the validator.

use std::thread::sleep;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, bail, ensure};
use tidemark_client::unix_ms;
use tidemark_store::Folder;
use tidemark_types::Epoch;

use crate::identity::Identity;
use crate::release::{has_earlier_rules, is_too_old};
use crate::stamp::Stamps;
use crate::timers::{FURTHEST_UPGRADE, LONGEST_UPGRADE_CHECK, SWITCH_POLL};
use crate::upgrade::plan::{Plan, Programs, Stage};
use crate::upgrade::programs::{Shelf, this_release};
use crate::{Config, disk, preflight};

/// Checks that this program can use a validator's settings, keys and data folder. It changes
/// nothing, so the validator may be running.
pub fn check(config: &Config) -> Result<()> {
    preflight::for_restart(config).map(drop)
}

/// Asks the running validator to switch to this program in an epoch, or else in the next, and waits
/// until it has agreed. Returns that epoch, and the time of the switch.
pub fn ask(config: &Config, epoch: Option<Epoch>) -> Result<(Epoch, SystemTime)> {
    let identity = preflight::for_restart(config)?.identity;
    let genesis = &identity.genesis;
    let (shelf, me) = (Shelf::of(config), this_release());
    let now = genesis.epoch_at(unix_ms());
    let epoch = epoch.unwrap_or(now.next());
    ensure!(
        epoch > now,
        "it is epoch {now} already: name a later one, or give --now if the others have switched"
    );
    ensure!(
        epoch <= genesis.epoch_at(unix_ms() + FURTHEST_UPGRADE.as_millis() as u64),
        "it is epoch {now}, so epoch {epoch} is more than 90 days away"
    );
    ensure!(
        Folder::is_in_use(&config.data_dir),
        "the validator is not running: start it, so that it can check this program"
    );
    // This needs no lock, which a validator that has stalled may hold.
    check_the_way_back(&shelf.read()?)?;
    let switch_ms = shelf.change(|programs| {
        // The last upgrade may still wait for a member that is gone. There is room for only one way back.
        if let Some(last) = programs.next.take_if(|it| it.has_worked()) {
            let release = &last.program.release;
            ensure!(
                !programs.is_current(&me),
                "the validator has upgraded from {me} to {release}"
            );
            programs.adopt(last.program);
        }
        ensure!(!programs.is_current(&me), "the validator runs {me} already");
        let epoch_ms = genesis.charter().epoch_ms;
        let plan = Plan::new(
            shelf.keep(me.clone())?,
            epoch,
            genesis.start_ms(epoch),
            epoch_ms,
        );
        let switch_ms = plan.switch_ms;
        programs.schedule(plan);
        Ok(switch_ms)
    })?;

    let deadline = Instant::now() + LONGEST_UPGRADE_CHECK * 3 / 2;
    while Instant::now() < deadline {
        let programs = shelf.read()?;
        ensure!(!programs.is_current(&me), "the validator runs {me} already");
        // A validator that kept no copy of its program has only now said which it runs.
        if let Err(refusal) = check_the_way_back(&programs) {
            cancel(config)?;
            return Err(refusal);
        }
        match programs.next.map(|it| it.stage) {
            Some(Stage::Asked) => sleep(SWITCH_POLL),
            Some(Stage::Ready) => {
                if (programs.current).is_some_and(|it| has_earlier_rules(&it.release.formats)) {
                    Stamps::new(config, &identity).remove()?;
                }
                return Ok((
                    epoch,
                    SystemTime::UNIX_EPOCH + Duration::from_millis(switch_ms),
                ));
            }
            Some(Stage::Refused(why)) => {
                bail!("the validator cannot switch to this program: {why}")
            }
            Some(Stage::WentBack) | None => bail!("the upgrade was called off meanwhile"),
        }
    }
    cancel(config)?;
    bail!("the validator did not answer, so nothing is scheduled: see its log")
}

fn check_the_way_back(programs: &Programs) -> Result<()> {
    let worked = programs.next.as_ref().filter(|it| it.has_worked());
    let in_use = worked.map(|it| &it.program).or(programs.current.as_ref());
    match in_use.filter(|it| is_too_old(&it.release.formats)) {
        Some(current) => bail!(
            "nothing is scheduled: the validator runs {}, which is too old to switch to this program. \
             Take each release in turn, as CHANGELOG.md says",
            current.release
        ),
        None => Ok(()),
    }
}

/// Withdraws the plan, and returns its epoch if there was one.
pub fn cancel(config: &Config) -> Result<Option<Epoch>> {
    let (identity, shelf) = (Identity::read(config)?, Shelf::of(config));
    // A change deletes the copies that are left over. A new disk has neither those nor a label.
    if shelf.has_copies() {
        disk::check(config, &identity.genesis, identity.key.public())?;
    }
    shelf.change(|programs| {
        let Some(plan) = &mut programs.next else {
            return Ok(None);
        };
        ensure!(
            !plan.has_worked(),
            "it is too late to withdraw: the validator votes with {}, as a quorum does",
            plan.program.release
        );
        Ok(plan.withdraw())
    })
}
