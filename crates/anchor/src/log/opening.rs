//! Opens the log's folder, and judges how far it can be trusted.

use std::time::UNIX_EPOCH;

use parking_lot::Mutex;
use tidemark_http::Library;
use tidemark_store::{Continued, Folder, Label};
use tidemark_types::{Epoch, Genesis, Hash};
use tokio::sync::watch;

use super::{FORMAT, Log, LogWriter};
use crate::Config;
use crate::awaited::Awaited;
use crate::batches::Batches;
use crate::eras::Eras;
use crate::founding::Founding;
use crate::roll_call::RollCall;
use crate::spares::{HOW_TO_MEND, Spares};
use crate::stalls::Stalls;
use crate::stamp::{Stamp, Unopened};
use crate::state::{Footing, State};
use crate::survivors::Survivors;

impl Log {
    /// Opens the log in a folder, or starts an empty one. It adds any handovers that the operator
    /// has `saved`, which must have been verified.
    pub fn open(
        genesis: Genesis,
        config: &Config,
        saved: Option<&Genesis>,
    ) -> anyhow::Result<Self> {
        let path = &config.data_dir;
        let label = Label {
            format: FORMAT,
            genesis: genesis.hash().0,
            key: None,
        };
        let unopened = Unopened::look_at(path);
        let folder = Folder::upgrade(path, label, &["anchor log 3", "anchor log 4"])?;
        let found = std::fs::metadata(path.join("batches.records")).map_or(0, |it| it.len());
        let batches = Batches::open(&folder)?;
        let (last, spares) = (batches.last_sound()?, Spares::open(&genesis, config)?);
        let eras = Eras::open(&folder, &genesis, spares, saved, last.as_ref())?;
        let (stamp, is_own) = Stamp::open(&folder, unopened)?;
        // What was cut off as torn may have been damage, and the batches after it.
        let is_whole = batches.bytes() == found;
        if !is_whole {
            stamp.void()?;
        }
        // Even a new network's log waits for a quorum, since the mesh may have begun without it.
        let state = if is_own || saved.is_some() {
            State::Starting
        } else {
            State::Recovering
        };
        let has_history = batches.next() > Epoch(0) || eras.known().newest().number() > 0;
        let founding = Founding::new(&config.genesis, genesis.charter().start_ms);
        let is_new = founding.is_new(UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64);
        let knows_eras = is_own || has_history || saved.is_some() || eras.spares.have_begun();
        let is_blank = !knows_eras && !is_new;
        let roll_call = Hash(rand::random());
        if is_blank {
            tracing::warn!(
                "this log has no batch and no spare handovers, so it cannot tell who is in office, and \
                 takes nothing. If the network has had no change of committee and no rescue, run \
                 `tidemark vouch {roll_call}`. Otherwise {HOW_TO_MEND}"
            );
        } else {
            eras.spares.begin()?;
            founding.spend();
        }
        let footing = Footing {
            is_own,
            is_whole,
            has_saved: saved.is_some(),
            is_blank,
            is_current: false,
        };
        let mut log = Self {
            state: watch::Sender::new(state),
            footing: Mutex::new(footing),
            roll_call,
            stamp,
            library: Library::open(&folder, &genesis)?,
            awaited: Mutex::new(Awaited::new(genesis.editions())),
            survivors: Survivors::new(folder.path()),
            stalls: Stalls::default(),
            genesis,
            eras,
            next: watch::Sender::new(batches.next()),
            grew_at: Mutex::default(),
            batches,
            bridge: Mutex::default(),
            rivals: Continued::open(&folder, "rivals")?,
            writer: Mutex::default(),
            folder,
        };
        let (after, hash) = last.map_or((Epoch(0), log.genesis.hash()), |it| {
            (it.header.epoch.next(), it.header.hash())
        });
        let tip = match after == log.next() {
            true => Some(hash),
            false => log.batches.lost_tip(),
        };
        log.recall_replaced()?;
        let rivals = log.rival_hashes()?;
        *log.writer.get_mut() = Some(LogWriter {
            tip,
            rivals,
            answers: RollCall::default(),
            pins: None,
        });
        Ok(log)
    }
}
