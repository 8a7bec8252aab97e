//! Lets a validator whose record missed an upgrade, as one from a backup has, follow its peers.

use std::net::UdpSocket;

use anyhow::Result;
use tidemark_client::unix_ms;
use tidemark_http::Handovers;
use tracing::info;

use crate::owner::refuse_root;
use crate::peers::{Port, quorum_speaks_ours};
use crate::release::speak_alike;
use crate::upgrade::plan::{Plan, Side, Stage};
use crate::upgrade::programs::{Shelf, this_release};
use crate::{Config, disk, preflight};

/// Puts the installed program in use, if the record would have an older one run that can reach no quorum.
///
/// With a copy of that one, it is a plan like any other, and can go back. Without, there is no way
/// back already, and the installed program is adopted.
pub fn follow_peers(config: &Config) -> Result<()> {
    let shelf = Shelf::of(config);
    let (programs, me) = (shelf.read()?, this_release());
    let current = programs.current.as_ref();
    let Some(current) = current.filter(|it| !speak_alike(&it.release.formats, &me.formats)) else {
        return Ok(());
    };
    if !programs.may_follow(&me, unix_ms()) {
        return Ok(());
    }
    refuse_root(&config.key)?;
    let can_go_back = shelf.has_copy(current);
    if can_go_back && (shelf.runs_copy() || programs.is_due_at(unix_ms())) {
        return Ok(());
    }
    // The current program may take settings that this one does not. If not, it says why.
    let Ok(preflight::Checked { identity, .. }) = preflight::for_start(config) else {
        return Ok(());
    };
    let genesis = Handovers::peek(&config.data_dir, &identity.genesis)?;
    if !programs.next.as_ref().is_some_and(Plan::has_worked) {
        let genesis = genesis.in_era(genesis.newest());
        let addresses = config.addresses(&genesis, &identity.key.public());
        let socket = tidemark_http::open_port(
            UdpSocket::bind,
            (config.peer_listen.ip(), 0).into(),
            "peer_listen",
        )?;
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        let is_spoken = runtime.block_on(async {
            let port = Port::new(&genesis, &identity.key, socket)?;
            anyhow::Ok(quorum_speaks_ours(&port, &addresses, genesis.committee()).await)
        });
        runtime.shutdown_background();
        if !is_spoken? {
            return Ok(());
        }
    }
    info!(program = %me, "following the peers, who run the installed program");
    let _locked = disk::claim(config, &genesis, identity.key.public())?;
    shelf.change(|programs| {
        let (me, epoch) = (shelf.keep(me)?, genesis.epoch_at(unix_ms()).minus(1));
        if can_go_back {
            let mut plan = Plan::new(
                me,
                epoch,
                genesis.start_ms(epoch),
                genesis.charter().epoch_ms,
            );
            (plan.stage, plan.findings.in_use) = (Stage::Ready, Some(Side::Next));
            programs.next = Some(plan);
        } else {
            programs.adopt(me);
        }
        Ok(())
    })
}
