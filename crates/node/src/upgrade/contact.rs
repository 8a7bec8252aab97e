//! What one run of a validator has seen of the peers that speak its format.

use tidemark_types::Epoch;

/// How long validators that are up may take to link. A shorter break in a link does not count.
pub const MEETING_MS: u64 = 2_000;
/// A gap this long between two looks is a pause.
const PAUSE_MS: u64 = 4_000;
/// A link that has seemed sound for this long is not one whose other end has just gone.
const SURE_MS: u64 = 6_000;

/// How many members a validator is linked with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reach {
    Few,
    Quorum,
    All,
}

/// How things stand at one moment.
#[derive(Clone, Copy, Debug)]
pub struct Look {
    pub ms: u64,
    pub reach: Reach,
    pub epoch: Epoch,
    /// The epoch after the last final batch.
    pub next: Epoch,
}

/// The looks of one run that matter.
#[derive(Clone, Copy, Debug, Default)]
pub struct Contact {
    /// Whether the run is of a copy, which no operator has installed.
    pub is_copy: bool,
    /// Whether more than f peers have said that they can no longer go back.
    pub is_left_on_trial: bool,
    /// Whether each peer says that it, too, is linked with every member.
    pub peers_reach_all: bool,
    began_ms: u64,
    /// The time of the first look. Until then, the process is starting.
    pub up_ms: Option<u64>,
    last: Option<Look>,
    /// When it last woke from a pause. For a moment, what it then knows of its links is out of date.
    woke_ms: Option<u64>,
    /// Its first quorum since then.
    pub first_quorum: Option<Look>,
    last_quorum_ms: Option<u64>,
    /// The last look that had a quorum and a new batch. The batch may have been made in the other
    /// format and merely fetched, so this proves nothing.
    pub last_growth: Option<Look>,
    /// Since when every member has been linked, with no break and no pause of our own.
    all_since: Option<Look>,
    /// Since when, within that time, each has said that it sees the same.
    shared_since: Option<Look>,
}

impl Contact {
    /// A run that begins now.
    pub fn new(is_copy: bool, began_ms: u64) -> Self {
        Self {
            is_copy,
            began_ms,
            ..Self::default()
        }
    }

    pub fn note(&mut self, look: Look) {
        let last = self.last.replace(look).unwrap_or(look);
        self.up_ms.get_or_insert(look.ms);
        if look.ms.abs_diff(last.ms) >= PAUSE_MS {
            (self.woke_ms, self.first_quorum) = (Some(look.ms), None);
        }
        let is_stale = self
            .woke_ms
            .is_some_and(|it| look.ms.abs_diff(it) < MEETING_MS);
        let reach = if is_stale { Reach::Few } else { look.reach };
        if reach >= Reach::Quorum {
            self.first_quorum.get_or_insert(look);
            self.last_quorum_ms = Some(look.ms);
        }
        if look.next > last.next && self.has_quorum(look.ms) {
            self.last_growth = Some(look);
        }
        self.all_since = (reach == Reach::All).then(|| self.all_since.unwrap_or(look));
        let is_shared = reach == Reach::All && self.peers_reach_all;
        self.shared_since = is_shared.then(|| self.shared_since.unwrap_or(look));
    }

    /// For how long it has been able to tell who is linked, since its start or its last pause.
    pub fn watched_ms(&self, now_ms: u64) -> u64 {
        let since = self.woke_ms.map(|it| it + MEETING_MS).or(self.up_ms);
        since.map_or(0, |it| now_ms.saturating_sub(it))
    }

    /// How long the start took.
    pub fn start_ms(&self) -> u64 {
        self.up_ms.map_or(0, |it| it.saturating_sub(self.began_ms))
    }

    pub fn has_quorum(&self, now_ms: u64) -> bool {
        self.last_quorum_ms
            .is_some_and(|it| now_ms.abs_diff(it) < MEETING_MS)
    }

    pub fn has_all(&self) -> bool {
        self.all_since.is_some()
    }

    /// How many epochs, from `first` on, have ended and got their batches since the first quorum.
    pub fn batches_with_quorum(&self, first: Epoch) -> u64 {
        self.batches_since(self.first_quorum, first)
    }

    /// The same, while every member was linked.
    pub fn batches_with_all(&self, first: Epoch) -> u64 {
        self.batches_since(self.all_since, first)
    }

    /// The same, while every member was certainly linked with every other.
    pub fn batches_seen_by_all(&self, first: Epoch) -> u64 {
        let is_sure = |since: &Look| self.last.is_some_and(|it| it.ms >= since.ms + SURE_MS);
        self.batches_since(self.shared_since.filter(is_sure), first)
    }

    fn batches_since(&self, since: Option<Look>, first: Epoch) -> u64 {
        since.zip(self.last_growth).map_or(0, |(since, last)| {
            last.next.0.saturating_sub(since.epoch.max(first).0)
        })
    }
}
