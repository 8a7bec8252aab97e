//! The anchor log's storage, and the checks that an offered batch must pass.

mod offers;
mod opening;
mod rescues;
mod rivals;
mod transitions;

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use parking_lot::Mutex;
use tidemark_http::Library;
use tidemark_store::{Continued, Folder};
use tidemark_types::api::AnchorState;
use tidemark_types::{Epoch, Genesis, Hash, Invalid, MissingAmendments};
use tokio::sync::watch;

use crate::awaited::Awaited;
use crate::batches::Batches;
use crate::bridge::Bridge;
use crate::eras::Eras;
use crate::overdue::is_overdue;
use crate::pins::Pins;
use crate::roll_call::RollCall;
use crate::stalls::Stalls;
use crate::stamp::Stamp;
use crate::state::{Footing, State};
use crate::survivors::Survivors;

/// The format that the data folder's label names.
pub const FORMAT: &str = "anchor log 5";

/// Why an offer was not accepted in full. Valid batches before the named epoch may still have been
/// stored.
#[derive(Debug)]
pub enum Rejection {
    /// The offered batches do not form a chain, or this epoch's batch fails a check.
    Invalid(Epoch, Invalid),
    /// The offer would leave a hole. The value is the epoch that the log needs next.
    OutOfOrder(Epoch),
    /// This batch is signed by a quorum and contradicts the log.
    Rival(Epoch),
    /// The rescue does not go on from the log's last batch and newest era.
    StaleRescue,
    /// The rescue is not signed as it must be.
    UnsignedRescue(Invalid),
    /// Too few of the rescue's signers have copied some submissions that one of them has left here.
    Uncopied,
    /// Too few of its signers can tell whether it replaces final batches.
    Unwitnessed,
    /// The testimony is not a validator's.
    UnsignedTestimony,
    /// The log does not know enough of what its disk lacks to take this.
    Unsure,
    /// A retired committee signed this epoch's batch, and nothing shows yet that it is real.
    Unpinned(Epoch),
    /// The log's last batch is damaged, and nothing shows yet that this one follows it.
    Unlinked,
    /// The log lacks an amendment that this epoch's batch names.
    Unamended(Epoch),
    /// The answer is not a validator's, or is for an earlier roll call.
    UnsignedAnswer,
    /// A testimony could not be written or read.
    Unkept(std::io::Error),
    /// The disk failed.
    Disk(tidemark_store::Error),
    /// The disk failed earlier, and nothing more may be written.
    Stopped,
}

/// Final batches from epoch 0 on, each linked to the one before. Nothing in it is ever replaced.
pub struct Log {
    genesis: Genesis,
    eras: Eras,
    pub batches: Batches,
    bridge: Mutex<Bridge>,
    rivals: Continued,
    /// The amendments that the batches name.
    pub library: Library,
    awaited: Mutex<Awaited>,
    pub survivors: Survivors,
    pub stalls: Stalls,
    /// `None` once a write has failed, which stops all further writes.
    writer: Mutex<Option<LogWriter>>,
    next: watch::Sender<Epoch>,
    /// When it last took a batch.
    grew_at: Mutex<Option<Instant>>,
    /// It changes only while the writer is locked.
    state: watch::Sender<State>,
    /// It too changes only while the writer is locked.
    footing: Mutex<Footing>,
    /// The number of this start's roll call.
    pub roll_call: Hash,
    pub stamp: Stamp,
    pub folder: Folder,
}

struct LogWriter {
    /// The hash of the last anchored header, which the next batch must name as its predecessor.
    /// `None` if that batch was damaged at this start, and has no landmark. Then the log needs a
    /// [`Bridge`].
    tip: Option<Hash>,
    /// The hashes of the rival headers that have been recorded.
    rivals: HashSet<Hash>,
    answers: RollCall,
    /// What the log knows of the chain ahead of it, while it takes batches and is not ready.
    pins: Option<Pins>,
}

impl Log {
    pub fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// The genesis, with every era that the log knows.
    pub fn eras(&self) -> Arc<Genesis> {
        self.eras.known()
    }

    /// The first epoch that is not anchored.
    pub fn next(&self) -> Epoch {
        *self.next.borrow()
    }

    /// A channel that follows [`next`](Self::next). It advances only after a batch is synced.
    pub fn watch(&self) -> watch::Receiver<Epoch> {
        self.next.subscribe()
    }

    /// The amendments that an offered batch is waiting for.
    pub fn awaited(&self) -> Option<MissingAmendments> {
        self.awaited.lock().missing(&self.library.log())
    }

    /// The damaged batches of which the log can take a copy now.
    pub fn damaged(&self) -> Vec<Epoch> {
        let mut epochs = self.batches.patches.wanted();
        if let (Some(last), Some((wanted, _))) = (epochs.first_mut(), self.bridge.lock().wanted()) {
            *last = wanted;
        }
        epochs
    }

    pub fn is_overdue(&self) -> bool {
        let epoch = Duration::from_millis(self.genesis.charter().epoch_ms.into());
        let due = UNIX_EPOCH + Duration::from_millis(self.genesis.cutoff_ms(self.next()));
        let silence = self.grew_at.lock().map(|it| it.elapsed());
        is_overdue(epoch, due.elapsed().unwrap_or_default(), silence)
    }

    pub fn state(&self) -> State {
        *self.state.borrow()
    }

    /// The state that validators and readers are told. A log whose disk hangs anchors nothing, and so
    /// falls behind the mesh.
    pub fn public_state(&self) -> AnchorState {
        match self.state() {
            State::Ready if self.stalls.is_stalled() => AnchorState::Behind,
            state => state.into(),
        }
    }

    /// Whether its folder is a copy or was empty, and no quorum has said yet that it lacks nothing.
    pub fn is_copy(&self) -> bool {
        self.state() != State::Ready && self.footing().is_copy()
    }

    fn footing(&self) -> Footing {
        *self.footing.lock()
    }

    /// Whether it counts no answer until its operator has vouched for it.
    pub fn awaits_operator(&self) -> bool {
        self.footing().is_blank
    }

    /// Resolves once the log is no longer [starting](State::Starting).
    pub async fn started(&self) {
        let mut state = self.state.subscribe();
        drop(state.wait_for(|it| *it != State::Starting).await);
    }

    /// The number that validators must sign, unless the roll call is over.
    pub fn roll_call(&self) -> Option<Hash> {
        (self.state() != State::Ready).then_some(self.roll_call)
    }

    /// Makes a change while no other is being made. None is made after one that was fatal.
    fn write<T>(
        &self,
        change: impl FnOnce(&mut LogWriter) -> Result<T, Rejection>,
    ) -> Result<T, Rejection> {
        let mut slot = self.writer.lock();
        let mut writer = slot.take().ok_or(Rejection::Stopped)?;
        let outcome = self.stalls.time(|| change(&mut writer));
        if !outcome.as_ref().is_err_and(Rejection::is_fatal) {
            *slot = Some(writer);
        }
        outcome
    }
}

impl Rejection {
    /// Whether the process must stop. A disk error is fatal, except for one damaged record, which
    /// is no reason to stop serving the others.
    pub fn is_fatal(&self) -> bool {
        matches!(self, Self::Disk(error) if !matches!(error, tidemark_store::Error::Damaged { .. }))
    }
}

impl From<tidemark_store::Error> for Rejection {
    fn from(error: tidemark_store::Error) -> Self {
        Self::Disk(error)
    }
}
