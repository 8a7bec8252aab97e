//! Opens the log's folder, and judges how far it can be trusted.

use parking_lot::Mutex;
use tidemark_http::Library;
use tidemark_store::{Archive, Folder, Label};
use tidemark_types::{Epoch, Genesis, Hash};
use tokio::sync::watch;

use super::{FORMAT, Log, LogWriter};
use crate::Config;
use crate::awaited::Awaited;
use crate::batches::Batches;
use crate::eras::Eras;
use crate::roll_call::RollCall;
use crate::spares::Spares;
use crate::stalls::Stalls;
use crate::stamp::{Stamp, Unopened};
use crate::state::{State, Trust};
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
        let folder = Folder::upgrade(path, label, &["anchor log 3"])?;
        let found = std::fs::metadata(path.join("batches.records")).map_or(0, |it| it.len());
        let batches = Batches::open(&folder)?;
        let (last, spares) = (batches.last_sound()?, Spares::open(&genesis, config)?);
        let eras = Eras::open(&folder, &genesis, spares, saved, last.as_ref())?;
        let (stamp, findings) = Stamp::open(&folder, unopened, config.trust_folder)?;
        // What was cut off as torn may have been damage, and the batches after it.
        let is_whole = batches.bytes() == found;
        if !is_whole {
            stamp.void()?;
        }
        // Even a new network's log waits for a quorum. Only the clock could say that it is new, and a
        // machine that has just been replaced may not have set its clock yet.
        let state = if findings.is_own || saved.is_some() {
            State::Starting
        } else {
            State::Recovering
        };
        // Saved handovers may be from before a rescue, so by themselves they vouch for nothing.
        let trust = match config.trust_folder {
            true if findings.is_word_spent => {
                tracing::warn!(
                    "ignoring --trust-folder, which the last start had too: if you mean it anew, first \
                     start the log once without it"
                );
                Trust::Nothing
            }
            true if findings.is_own && is_whole => Trust::Folder,
            true if findings.is_own || saved.is_some() => Trust::Handovers,
            _ => Trust::Nothing,
        };
        let mut log = Self {
            state: watch::Sender::new(state),
            trust,
            roll_call: Hash(rand::random()),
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
            rivals: Archive::open(&folder, "rivals")?,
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
        let rivals = log
            .rivals()?
            .iter()
            .map(|rival| rival.rejected.header.hash())
            .collect();
        *log.writer.get_mut() = Some(LogWriter {
            tip,
            rivals,
            answers: RollCall::default(),
            pins: None,
        });
        Ok(log)
    }
}
