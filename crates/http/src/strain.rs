//! Collects the [signs](Sign) that a server may be keeping honest votes out, which the protocol cannot see.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_admission::{LONG_WAIT_MS, Sign};
use tidemark_types::{Hash, SubmitterId};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use crate::timers::STRAIN_POLL;

/// A connection that has had receipts for this many submitters is *shared*. One with fewer has no honest
/// reason to send more than is read at once, so its backlog is its own excess.
const SHARERS: usize = 16;

/// One server's strain. Any thread can ask for it, even while the server's own get no time.
#[derive(Default)]
pub struct Strain {
    last: Mutex<[Option<(Instant, Sign)>; 2]>,
    /// When the server's threads last got round to a task that waits like any other.
    served_at: Mutex<Option<Instant>>,
    pub(crate) gateways: Mutex<Watched>,
}

impl Strain {
    /// The last sign that kept someone waiting and the last that turned someone away, each with its time.
    pub fn last(&self) -> [Option<(Instant, Sign)>; 2] {
        // No news from starved threads, or from a gateway, is no proof of calm.
        let (mut gateways, served_at) = (self.gateways.lock(), *self.served_at.lock());
        let silences = [
            (Sign::Threads, served_at),
            (Sign::GatewayWait, gateways.silent_since()),
        ];
        for (sign, since) in silences {
            self.note_wait(sign, since.map_or(Duration::ZERO, |it| it.elapsed()));
        }
        // If all are silent although we are listening, they are frozen or cut off, and their callers give up.
        if let Some((served_at, heard_at)) = served_at.zip(gateways.heard_at()) {
            let since = heard_at.max(gateways.way_in_at.unwrap_or(heard_at));
            self.note_wait(Sign::NoGateway, served_at - since);
        }
        // One that has hung up is missed after a few reports' time. A proxy may hang up after each report.
        if let Some(since) = gateways.deserted_since {
            let sign = if gateways.has_had_one {
                Sign::NoGateway
            } else {
                Sign::NoDoor
            };
            self.note_wait(sign, 4 * since.elapsed());
        }
        *self.last.lock()
    }

    /// Notes a sign that shows now.
    pub fn note(&self, sign: Sign) {
        self.note_at(sign, Instant::now());
    }

    /// The same, if this wait is long enough to be one.
    pub fn note_wait(&self, sign: Sign, wait: Duration) {
        if wait >= Duration::from_millis(LONG_WAIT_MS) {
            self.note(sign);
        }
    }

    pub(crate) fn note_at(&self, sign: Sign, at: Instant) {
        let last = &mut self.last.lock()[usize::from(sign.turns_away())];
        *last = (*last).max(Some((at, sign)));
    }

    /// Runs for ever, as a task on the server's threads.
    pub(crate) async fn watch_threads(self: Arc<Self>) {
        loop {
            *self.served_at.lock() = Some(Instant::now());
            sleep(STRAIN_POLL).await;
            // A task that another thread wakes goes to the common queue, where an overload's tasks
            // wait longest.
            _ = spawn_blocking(|| ()).await;
        }
    }
}

/// The gateways that a validator expects to hear from.
#[derive(Default)]
pub(crate) struct Watched {
    /// When each last reported, and on which connection. One that has hung up has stopped, and its clients
    /// go to the others. One that is only silent is starved or frozen, and its clients wait.
    pub heard: HashMap<Hash, (Instant, Weak<dyn Send + Sync>)>,
    /// When the last of them stopped, or one that may have been at the public URL, unless something has since shown that clients have a way in.
    pub deserted_since: Option<Instant>,
    /// Whether the public URL has taken a call since then. It is `None` if it never has, since the validator
    /// may be unable to reach its own URL.
    pub is_open: Option<bool>,
    pub has_had_one: bool,
    /// When that URL last answered, or else a vote came.
    pub way_in_at: Option<Instant>,
}

impl Watched {
    /// Notes that a vote has come. It excuses silent gateways only if we cannot try the public URL.
    pub fn note_vote(&mut self) {
        if self.is_open.is_none() {
            self.way_in_at = Some(Instant::now());
        }
        self.note_side_door();
    }

    /// Notes that clients have some way in. That will do, unless the public one is known to be shut.
    pub fn note_side_door(&mut self) {
        (self.deserted_since).take_if(|_| self.is_open != Some(false));
    }

    /// Whether the public URL should be tried: clients may have no way in, or we have gateways, and have not tried it.
    pub fn is_in_doubt(&self) -> bool {
        let is_quiet = |at: Instant| 4 * at.elapsed() >= Duration::from_millis(LONG_WAIT_MS);
        let is_unsure = |at| self.is_open.is_none() || is_quiet(at);
        self.deserted_since.is_some() || self.heard_at().is_some_and(is_unsure)
    }

    fn heard_at(&self) -> Option<Instant> {
        self.heard.values().map(|(at, _)| *at).max()
    }

    /// Forgets those that have stopped, and gives the oldest of the others' last reports.
    fn silent_since(&mut self) -> Option<Instant> {
        let stopped = self.heard.extract_if(|_, (_, it)| it.strong_count() == 0);
        if let Some(at) = stopped.map(|(_, (at, _))| at).max()
            && (self.heard.is_empty() || self.is_open.is_some())
        {
            // If others are left, the URL has time to show that they are behind it.
            let since = if self.heard.is_empty() {
                at
            } else {
                Instant::now()
            };
            self.deserted_since.get_or_insert(since);
            self.is_open = self.is_open.and(Some(false));
        }
        self.heard.values().map(|(at, _)| *at).min()
    }
}

/// The first few submitters that have had receipts on one connection.
#[derive(Default)]
pub(crate) struct Sharers(Mutex<Vec<SubmitterId>>);

impl Sharers {
    pub fn add(&self, submitters: impl Iterator<Item = SubmitterId>) {
        let mut known = self.0.lock();
        for submitter in submitters {
            if known.len() == SHARERS {
                break;
            } else if !known.contains(&submitter) {
                known.push(submitter);
            }
        }
    }

    pub fn are_many(&self) -> bool {
        self.0.lock().len() == SHARERS
    }
}

#[cfg(test)]
mod tests;
