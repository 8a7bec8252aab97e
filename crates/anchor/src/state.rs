//! The log's states, what it takes in each, and how the roll call moves it between them.
//!
//! Even the log's own folder may be from a snapshot. So only a quorum can make the log ready, and
//! only a quorum or the operator can let it take batches.

use tidemark_types::Epoch;
use tidemark_types::api::AnchorState;

use crate::roll_call::Count;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    /// Offers wait, while validators have a moment to answer the roll call.
    Starting,
    /// The log may have missed a rescue. A batch that the rescue replaced would verify, so it takes none.
    Recovering,
    /// The answers show rival handovers, and only the operator can say which is real.
    Disputed,
    /// A rescue has replaced the log's batches from this epoch on. It stays so on this folder.
    Replaced(Epoch),
    /// The log has missed no rescue, and takes batches. It takes no rescue, since one that was called
    /// off keeps its signatures, and fits a log that is half refilled.
    Behind,
    /// The same, but the operator says that the log lacks nothing, and at most f validators disagree.
    /// So it also takes a rescue, whose signers may have answered the roll call of an earlier start.
    Trusted,
    /// A quorum has said that the log holds all that was ever anchored. It stays so until it stops.
    Ready,
}

/// What the log has found out about its files at this start, and what its operator has said since.
#[derive(Clone, Copy, Debug)]
pub struct Footing {
    /// The log was last ready on this very folder, or on one of which it is a snapshot.
    pub is_own: bool,
    /// No batch had to be cut off its end.
    pub is_whole: bool,
    /// The operator has named saved handovers. They may be from before a rescue.
    pub has_saved: bool,
    /// Nothing shows that the founders are still in office, so their answers might be a thief's.
    pub is_blank: bool,
    /// The operator has given [the word](crate::vouch).
    pub is_current: bool,
}

impl Footing {
    /// Takes the operator's word, unless the files show that it cannot be true.
    pub fn take_word(&mut self) -> bool {
        self.is_current |= self.is_own || self.has_saved || self.is_blank;
        self.is_blank = false;
        self.is_current
    }

    pub fn trust(self) -> Trust {
        match self.is_current {
            true if self.is_own && self.is_whole => Trust::Folder,
            true if self.is_own || self.has_saved => Trust::Handovers,
            _ => Trust::Nothing,
        }
    }

    /// Whether the folder is a copy, empty or cut short, and so may lack what was once anchored.
    pub fn is_copy(self) -> bool {
        !(self.is_own && self.is_whole)
    }
}

/// How much the operator's word vouches for, in place of a quorum.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trust {
    Nothing,
    /// The log knows of every rescue, but may lack batches.
    Handovers,
    /// The folder is as the log left it, and nothing shows otherwise.
    Folder,
}

impl State {
    /// The state that this count of the roll call allows. A log is not ready while its next batch
    /// `needs_pin`, as a retired committee's does.
    pub fn after(self, count: &Count, needs_pin: bool, trust: Trust) -> Self {
        let behind = match trust {
            Trust::Folder if !count.is_behind => Self::Trusted,
            _ => Self::Behind,
        };
        match self {
            Self::Ready | Self::Replaced(_) => self,
            _ if count.is_level && !needs_pin => Self::Ready,
            _ if count.knows_rescues => behind,
            Self::Starting => Self::Starting,
            Self::Behind | Self::Trusted if !count.hears_of_rescue => behind,
            _ => Self::Recovering,
        }
    }

    /// The state to go on from once validators have had their time. The answers so far must still be
    /// [counted](Self::after).
    pub fn after_waiting(self, trust: Trust) -> Self {
        match (self, trust) {
            (Self::Starting | Self::Recovering, Trust::Nothing) => Self::Recovering,
            (Self::Starting | Self::Recovering, _) => Self::Behind,
            _ => self,
        }
    }

    pub fn takes_batches(self) -> bool {
        matches!(self, Self::Behind | Self::Trusted | Self::Ready)
    }

    pub fn takes_rescues(self) -> bool {
        matches!(self, Self::Trusted | Self::Ready)
    }
}

impl From<State> for AnchorState {
    fn from(state: State) -> Self {
        match state {
            State::Starting => Self::Starting,
            State::Recovering | State::Disputed | State::Replaced(_) => Self::Recovering,
            State::Behind | State::Trusted => Self::Behind,
            State::Ready => Self::Ready,
        }
    }
}
