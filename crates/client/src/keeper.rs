//! Closes the connections that failover has opened and no longer needs.
//!
//! A validator holds only so many, so a lone client must keep one, and not one for each validator that it
//! has ever asked. Once none of its requests is under way, a client keeps those to the validator that served
//! it last, and to others that have lately served it or a read, and not lost a request since. That leaves a fleet its own.
//! A member of a crowd closes a connection as soon as it leaves that validator, unless other members share it.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_types::{Committee, ValidatorId, ValidatorSet};
use tokio::time::Instant;

use crate::Server;
use crate::experience::SharedExperience;
use crate::timers::REST;

/// Which of an era's validators the client stays connected to.
pub(crate) struct Keeper {
    servers: Vec<Server>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    leases: usize,
    at: Option<ValidatorId>,
    /// What holds the order of a member of a crowd.
    member: Option<(SharedExperience, Committee)>,
    /// Whether several members, each with an order of its own, vote on these connections.
    is_shared: bool,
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

    /// The validator that the client is at: the last that served it, or the next to be asked in its place.
    pub fn last(&self) -> Option<ValidatorId> {
        self.state.lock().at
    }

    /// Whether a request for receipts is under way.
    pub fn is_voting(&self) -> bool {
        self.state.lock().leases > 0
    }

    /// Notes that the client votes as a member of a crowd, with this experience.
    /// It keeps its connections to those that the caller has `named` together.
    pub fn follow(&self, experience: &SharedExperience, committee: Committee, named: ValidatorSet) {
        let before = (self.state.lock().member).replace((experience.clone(), committee));
        if before.is_some_and(|it| !Arc::ptr_eq(&it.0, experience)) {
            self.state.lock().is_shared = true;
        }
        self.note(ValidatorSet::EMPTY, named, None);
    }

    /// The order in which a member of a crowd asks the validators. It is empty for any other client.
    pub fn order(&self) -> Vec<ValidatorId> {
        let member = self.state.lock().member.clone();
        member.map_or(Vec::new(), |(it, committee)| {
            it.lock().order(committee).all()
        })
    }

    /// Moves a member of a crowd to a validator that has answered, and leaves the `silent` ones. It does nothing,
    /// and gives false, if a vote is under way or has moved it `from` where it was.
    pub fn move_on(&self, from: ValidatorId, to: ValidatorId, mut silent: ValidatorSet) -> bool {
        let member = self.state.lock().member.clone();
        let member = member.filter(|_| self.last() == Some(from) && !self.is_voting());
        let Some((experience, committee)) = member else {
            return false;
        };
        silent = (silent | ValidatorSet::of(from)) - ValidatorSet::of(to);
        experience.lock().order(committee).leave(silent, Some(to));
        self.stay(to, silent);
        true
    }

    /// Notes where a member of a crowd is, and closes the connections that it has left.
    pub fn stay(&self, at: ValidatorId, mut left: ValidatorSet) {
        if self.state.lock().is_shared {
            return self.note(left, ValidatorSet::EMPTY, Some(at));
        }
        let before = self.state.lock().at.replace(at).filter(|&it| it != at);
        left = left | before.into_iter().collect();
        (self.state.lock().wanted_at.keys()).for_each(|it| left.remove(*it));
        (left.iter()).for_each(|it| self.servers[it.index()].hang_up());
    }

    /// Notes the server of a read, which is asked first for the next. Reads before the first receipt are
    /// only a client's start.
    pub fn note_read(&self, server: &Server) {
        let (state, place) = (
            &mut *self.state.lock(),
            self.servers.iter().position(|it| it.is(server)),
        );
        if let Some(place) = place.filter(|_| state.at.is_some()) {
            (state.wanted_at).insert(ValidatorId(place as u8), Instant::now());
        }
    }

    /// Notes that a request has ended. The caller will ask those that it `named` again, whoever won.
    pub fn note(&self, asked: ValidatorSet, named: ValidatorSet, winner: Option<ValidatorId>) {
        let (state, now) = (&mut *self.state.lock(), Instant::now());
        state.at = winner.or(state.at);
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
                if state.at != Some(id) && !state.wanted_at.contains_key(&id) {
                    server.hang_up();
                }
            }
        }
    }
}
