//! Lets a validator whose record missed an upgrade, as one from a backup has, follow its peers.

use anyhow::Result;
use tidemark_client::unix_ms;
use tidemark_http::Handovers;
use tidemark_types::{Genesis, SecretKey};
use tokio::time::sleep;
use tracing::{info, warn};

use crate::owner::refuse_root;
use crate::peers::{Port, quorum_speaks};
use crate::release::{between_peers, speak_alike};
use crate::timers::KNOCKING;
use crate::upgrade::exec::{Installed, exec};
use crate::upgrade::plan::{Plan, Side, Stage};
use crate::upgrade::programs::{Shelf, this_release};
use crate::upgrade::quorum::is_missing;
use crate::{Config, Handle, disk, preflight};

/// Puts the installed program in use, if the record would have an older one run that can reach no quorum.
/// That is a plan like any other, and can go back.
///
/// Returns true if it would have, but too few peers have said that they run this program.
pub fn follow_peers(config: &Config) -> Result<bool> {
    let shelf = Shelf::of(config);
    let (programs, me) = (shelf.read()?, this_release());
    let current = programs.current.as_ref();
    let Some(current) = current.filter(|it| !speak_alike(&it.release.formats, &me.formats)) else {
        return Ok(false);
    };
    if !programs.may_follow(&me, unix_ms()) || programs.next.as_ref().is_some_and(Plan::has_worked)
    {
        return Ok(false);
    }
    refuse_root(&config.key)?;
    if shelf.has_copy(current) && (shelf.runs_copy() || programs.is_due_at(unix_ms())) {
        return Ok(false);
    }
    // The current program may take settings that this one does not. If not, it says why.
    let Ok(preflight::Checked { identity, .. }) = preflight::for_start(config) else {
        return Ok(false);
    };
    let genesis = Handovers::peek(&config.data_dir, &identity.genesis)?;
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    let is_spoken = runtime.block_on(is_spoken(
        between_peers(&me.formats),
        config,
        &genesis,
        &identity.key,
    ));
    runtime.shutdown_background();
    if !is_spoken? {
        return Ok(true);
    }
    info!(program = %me, "following the peers, who run the installed program");
    let _locked = disk::claim(config, &genesis, identity.key.public())?;
    shelf.change(|programs| {
        let epoch = genesis.epoch_at(unix_ms()).minus(1);
        let (start_ms, epoch_ms) = (genesis.start_ms(epoch), genesis.charter().epoch_ms);
        let mut plan = Plan::new(shelf.keep(me)?, epoch, start_ms, epoch_ms);
        (plan.stage, plan.findings.in_use) = (Stage::Ready, Some(Side::Next));
        programs.next = Some(plan);
        Ok(false)
    })
}

/// If the installed program could not follow the peers at the start, goes on asking them whenever
/// this one has no quorum, and hands the process back once it can.
pub async fn follow_peers_later(config: Config, key: SecretKey, handle: Handle) {
    let Some(installed) = Installed::left_word() else {
        return;
    };
    loop {
        sleep(KNOCKING).await;
        let genesis = handle.history.genesis();
        let asking = is_spoken(&installed.peer_format, &config, &genesis, &key);
        if is_missing(&handle.report.status()) && asking.await.is_ok_and(|it| it) {
            break;
        }
    }
    info!("starting afresh, since the peers run the installed program");
    let error = exec(installed.file);
    warn!(%error, "cannot run the installed program: restart the validator");
}

/// Asks the peers whether this format would have a quorum.
async fn is_spoken(
    format: &str,
    config: &Config,
    genesis: &Genesis,
    key: &SecretKey,
) -> Result<bool> {
    let genesis = genesis.in_era(genesis.newest());
    let addresses = config.addresses(&genesis, &key.public());
    let any_port = (config.peer_listen.ip(), 0).into();
    let socket = tidemark_http::open_port(tidemark_http::bind_udp, any_port, "peer_listen")?;
    let port = Port::new(&genesis, key, socket)?;
    Ok(quorum_speaks(format, &port, &addresses, genesis.committee()).await)
}
