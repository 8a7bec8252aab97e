//! What a request knows of the connection that brought it.

use std::net::IpAddr;
use std::sync::Arc;

use tidemark_admission::Credit;
use tidemark_types::Receipt;
use tokio::time::Instant;

use crate::Strain;
use crate::clients::{ConnectionTable, OpenConnection};

/// One connection's standing. Every request carries its connection's account as an extension.
#[derive(Clone)]
pub struct Account {
    pub(crate) client: Arc<OpenConnection>,
    credit: Arc<Credit>,
    stale_since: Option<Instant>,
}

impl Account {
    pub(crate) fn new(client: Arc<OpenConnection>) -> Self {
        Self {
            client,
            credit: Arc::default(),
            stale_since: None,
        }
    }

    pub(crate) fn for_request(&self, stale_since: Option<Instant>) -> Self {
        Self {
            stale_since,
            ..self.clone()
        }
    }

    /// An account for a connection that belongs to no server, for tests.
    pub fn stranger(address: IpAddr) -> Self {
        let table = ConnectionTable::new(1, usize::MAX / 2);
        Self::new(table.admit(address).0.clone())
    }

    /// Where the connection comes from.
    pub fn address(&self) -> IpAddr {
        self.client.address
    }

    /// The credit that its useful submissions have earned.
    pub fn credit(&self) -> &Arc<Credit> {
        &self.credit
    }

    /// If this request may have waited so long in its socket that its sender has asked another
    /// validator, the time since which it may have waited.
    pub fn stale_since(&self) -> Option<Instant> {
        self.stale_since
    }

    /// Notes that it has brought a genuine and new submission. From now on the connection counts as
    /// a submitter's, so it is not closed to make room while it waits for its answer.
    pub fn earned(&self) {
        self.client.earned();
    }

    /// Notes whose votes it has been given receipts for.
    pub fn note_receipts<'a>(&self, receipts: impl Iterator<Item = &'a Receipt> + Clone) {
        let mut submitters = receipts.map(|it| it.claim().submitter).peekable();
        if submitters.peek().is_some() {
            self.strain().gateways.lock().note_vote();
            if let Some(lobby) = self.client.lobby.get() {
                lobby.add(submitters.clone());
            }
            self.client.sharers.add(submitters);
        }
    }

    /// Where its server collects the signs of strain.
    pub fn strain(&self) -> &Strain {
        &self.client.table().strain
    }

    /// Counts so much memory against the connection, until the result is dropped.
    pub fn charge(&self, bytes: usize) -> impl Send + use<> {
        self.client.charge(bytes)
    }
}
