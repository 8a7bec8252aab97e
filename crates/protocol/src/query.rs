//! The follower's settings, its sources, and the questions that it has the shell ask over HTTP.

use tidemark_types::{Epoch, MissingAmendments, ValidatorId};

/// Where a process looks for batches besides its peers, and which of them it keeps.
#[derive(Clone, Debug, Default)]
pub struct HistorySetup {
    /// The API of each validator of the genesis, in its order, if the operator has given them.
    /// Amendments give those of the validators that join later.
    pub founders: Vec<String>,
    /// Whether one validator gave those URLs. They may then all lead to that one.
    pub urls_are_hearsay: bool,
    /// The URLs of observers to ask before any validator.
    pub preferred: Vec<String>,
    /// The URLs of observers that may have old batches. Their word counts for nothing.
    pub observers: Vec<String>,
    /// How many of the latest epochs' batches to keep, if not all.
    pub keep_epochs: Option<u64>,
    /// How many of its last batches the anchor log may cut off after damage. They are kept too.
    pub log_tail: u32,
    /// Whether to take a batch from before a rescue without its entries, if no source has them.
    pub without_entries: bool,
    /// What [`is_refilling`](crate::ProcessStatus::is_refilling) last said, before this start.
    pub is_refilling: bool,
    /// Every epoch before this one has been final here, whatever the data folder now holds. Batches
    /// that a rescue has replaced do not count.
    pub final_before: Epoch,
    /// The archive's batches before this epoch were seen in the anchor log, before this start.
    pub anchored_before: Epoch,
}

/// A place from which batches can be had.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Source {
    /// A peer of our seat in this era.
    Peer(u64, ValidatorId),
    Server(Server),
}

impl Source {
    pub const LOG: Self = Self::Server(Server::Log);
    /// The shell, when it offers batches that it has salvaged. It has no URL, so it can never be asked.
    pub const STRANGER: Self = Self::Server(Server::Url(String::new()));
}

/// A server with the public API.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Server {
    /// The anchor log that the operator has named.
    Log,
    /// A validator or an observer.
    Url(String),
}

/// A question for a server. The shell passes its answer on unverified, as a
/// [`ShellInput`](crate::ShellInput).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Query {
    /// Its latest header, and its handovers.
    News {
        /// The newest era that we know.
        after: u64,
        /// The steady time now, which the answer [brings back](Asked).
        at: u64,
    },
    /// Whether a batch is final anywhere.
    IsFinal {
        /// The batch's epoch.
        epoch: Epoch,
        /// As for news.
        at: u64,
    },
    /// Its batches from this epoch on, until the answer [is full](crate::Serve::is_full).
    Batches(Epoch),
    /// Amendments that a final header names.
    Amendments(MissingAmendments),
}

impl Query {
    /// Whether it asks the same as another, though perhaps later. The shell drops a query that repeats
    /// one which the server has yet to answer.
    pub fn repeats(self, other: Self) -> bool {
        match (self, other) {
            (Self::News { after, .. }, Self::News { after: same, .. }) => after == same,
            (Self::IsFinal { epoch, .. }, Self::IsFinal { epoch: same, .. }) => epoch == same,
            _ => self == other,
        }
    }
}

/// The query that some news, or a denial, answers.
#[derive(Clone, Debug)]
pub struct Asked {
    /// Who was asked.
    pub server: Server,
    /// When, by the steady clock. The news may be that old.
    pub at: u64,
}
