//! Tells a validator that its key folder is a copy: a restored backup, or one from another machine.
//!
//! The key folder remembers how far the chain has been final, and a copy may remember too little. The
//! protocol decides [when a copy may act](tidemark_protocol::Origin). This module reads and renews the
//! [`Stamp`], and keeps a copy from reassuring an anchor log that is a copy too.

use std::time::Instant;

use anyhow::{Result, ensure};
use tidemark_store::Stamp;
use tidemark_types::api::{AnchorState, AnchorStatus};
use tidemark_types::{Epoch, Hash};
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tracing::{info, warn};

use crate::timers::{COPY_POLL, COPY_REMINDER, COPY_TOLERANCE};
use crate::{Config, Handle};

#[derive(Clone)]
pub struct Stamps {
    beside_key: Stamp,
    /// It shows only that the key folder has had a stamp. A key folder with none is then a backup from
    /// before its first start.
    in_data: Stamp,
}

impl Stamps {
    pub fn new(config: &Config, genesis: Hash) -> Self {
        let name = format!("network-{}.stamp", &genesis.to_string()[..8]);
        Self {
            beside_key: Stamp(config.key.with_file_name(name)),
            in_data: Stamp(config.data_dir.join("stamp")),
        }
    }

    pub fn is_copy(&self) -> bool {
        (self.beside_key.is_copy()).unwrap_or_else(|| self.in_data.0.exists())
    }

    /// Writes the stamps that are missing at a start, unless that would hide a copy.
    pub fn complete(&self) -> tidemark_store::Result<()> {
        if self.is_copy() {
            return Ok(());
        }
        let stamps = [&self.beside_key, &self.in_data].into_iter();
        stamps
            .filter(|it| !it.0.exists())
            .try_for_each(Stamp::renew)
    }

    /// Says why a copy waits, and stamps it once the protocol has found that it lacks nothing.
    pub async fn renew_once_checked(self, handle: Handle) {
        info!("the key folder is a copy: checking it against the anchor log and the peers");
        let mut warn_at = Instant::now() + COPY_TOLERANCE;
        while handle.report.is_copy() {
            if Instant::now() >= warn_at {
                warn_at += COPY_REMINDER;
                warn!(
                    "the key folder is a copy, and may be old, so this validator signs nothing. It \
                     waits for a quorum of peers that are no copies, or until it is level with an anchor \
                     log that is none. See \"Moving and restoring\" in docs/operators.md"
                );
            }
            sleep(COPY_POLL).await;
        }
        let renew = move || self.beside_key.renew().and_then(|()| self.complete());
        match spawn_blocking(renew).await {
            Ok(Ok(())) => {
                info!("the copy has been checked, and is now this validator's own folder")
            }
            Ok(Err(error)) => {
                warn!(%error, "the key folder will count as a copy at the next start")
            }
            // The task is cancelled only when the process is stopping.
            Err(_) => {}
        }
    }

    /// Whether a rescue's signer may answer this log's roll call. Two copies may be from one backup, so
    /// neither shows that the other lacks nothing, unless the operator `gives_up` whatever came later.
    /// It fails if the log could get no further without the answer.
    pub fn may_answer(&self, log: &AnchorStatus, gives_up: bool) -> Result<bool> {
        let may_answer = gives_up || !(log.is_copy && self.is_copy());
        ensure!(
            may_answer || log.state == AnchorState::Behind,
            "nothing was signed: this key folder is a copy, and the anchor log's folder is a copy or \
             empty, so neither can tell whether later batches were final. Bring back the log's own \
             disk, or sign again after a quorum whose key folders are no copies. Only if neither is \
             left, name every observer with --from, and repeat this with --give-up-before {}",
            log.next.max(Epoch(1))
        );
        Ok(may_answer)
    }
}
