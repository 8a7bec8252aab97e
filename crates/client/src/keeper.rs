//! Closes the connections that failover has opened and no longer needs.
//!
//! A validator holds only so many, so a lone client must keep one, and not one for each validator that it
//! has ever asked. Once none of its requests is under way, a client keeps those to the validator that served
//! it last, and to others that have lately served it or a read, and not lost a request since. That leaves a fleet its own.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_types::{ValidatorId, ValidatorSet};
use tokio::time::Instant;

use crate::Server;
use crate::timers::REST;

/// Which of an era's validators the client stays connected to.
pub(crate) struct Keeper {
    servers: Vec<Server>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    leases: usize,
    last: Option<ValidatorId>,
    wanted_at: BTreeMap<ValidatorId, Instant>,
}

/// No connection is closed while one of these is held.
pub(crate) struct Lease(Arc<Keeper>);

impl Keeper {
    pub fn of(servers: &[Server]) -> Arc<Self> {
        let (servers, state) = (servers.to_vec(), Mutex::default());
        Arc::new(Self { servers, state })
    }

    pub fn lease(self: &Arc<Self>) -> Lease {
        self.state.lock().leases += 1;
        Lease(self.clone())
    }

    /// The validator that gave the last receipt.
    pub fn last(&self) -> Option<ValidatorId> {
        self.state.lock().last
    }

    /// Notes the server of a read, which is asked first for the next. Reads before the first receipt are
    /// only a client's start.
    pub fn note_read(&self, server: &Server) {
        let (state, place) = (
            &mut *self.state.lock(),
            self.servers.iter().position(|it| it.is(server)),
        );
        if let Some(place) = place.filter(|_| state.last.is_some()) {
            (state.wanted_at).insert(ValidatorId(place as u8), Instant::now());
        }
    }

    /// Notes that a request has ended. The caller will ask those that it `named` again, whoever won.
    pub fn note(&self, asked: ValidatorSet, named: ValidatorSet, winner: Option<ValidatorId>) {
        let (state, now) = (&mut *self.state.lock(), Instant::now());
        state.last = winner.or(state.last);
        state.wanted_at.retain(|id, _| !asked.contains(*id));
        (state.wanted_at).extend(named.iter().chain(winner).map(|it| (it, now)));
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        let state = &mut *self.0.state.lock();
        state.leases -= 1;
        if state.leases == 0 {
            state.wanted_at.retain(|_, at| at.elapsed() < REST);
            for (id, server) in (0..).map(ValidatorId).zip(&self.0.servers) {
                if state.last != Some(id) && !state.wanted_at.contains_key(&id) {
                    server.hang_up();
                }
            }
        }
    }
}
