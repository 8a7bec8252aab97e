//! Fetches from servers the registry's amendments that the chain names. An observer has no other
//! source, and nor has a committee of newcomers.
//!
//! Each *turn* asks the anchor log and one other server. A copy without its signatures is not taken.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_types::{
    AmendmentKind, AmendmentLog, Edition, Editions, Genesis, Hash, MissingAmendments,
    SignedAmendment,
};

use crate::{Query, Server, Tuning};

pub(crate) struct AmendmentSearch {
    /// We hold every amendment of the registry up to this one.
    pub held: Edition,
    /// What we lack after that.
    missing: Option<MissingAmendments>,
    /// The next turn of each amendment, since a newer one may interrupt the search for an older. A
    /// turn's number says which server it asks.
    turns: BTreeMap<Hash, usize>,
    /// How many turns have begun in all. Each amendment's are numbered from here, so that the same
    /// server is not always first.
    all_turns: usize,
    turn_ms: u64,
    due_at: u64,
}

impl AmendmentSearch {
    pub fn new(genesis: &Genesis, tuning: Tuning) -> Self {
        Self {
            held: genesis.editions().registry,
            missing: None,
            turns: BTreeMap::new(),
            all_turns: 0,
            turn_ms: tuning.silence_ms,
            due_at: 0,
        }
    }

    /// Works out what the `log` lacks of the registry that the last batch has `named`. Once it lacks
    /// nothing, this returns the amendments by which `held` has grown.
    pub fn update(&mut self, named: Editions, log: &AmendmentLog) -> Vec<Arc<SignedAmendment>> {
        match log.path(named.with(AmendmentKind::Registry, self.held), named) {
            Ok(path) => {
                (self.held, self.missing) = (named.registry, None);
                self.turns.clear();
                path
            }
            Err(missing) => {
                if self.missing.replace(missing) != Some(missing) {
                    self.due_at = 0;
                }
                Vec::new()
            }
        }
    }

    /// The queries that are due. `servers` lists all but the anchor log, always in the same order.
    pub fn step(&mut self, now_ms: u64, servers: impl Fn() -> Vec<Server>) -> Vec<(Server, Query)> {
        let Some(missing) = self.missing.filter(|_| now_ms >= self.due_at) else {
            return Vec::new();
        };
        let servers = servers();
        let turn = self.turns.entry(missing.last).or_insert(self.all_turns);
        let next = turn.checked_rem(servers.len());
        *turn += 1;
        (self.all_turns, self.due_at) = (self.all_turns + 1, now_ms + self.turn_ms);
        let asked = next
            .map(|it| servers[it].clone())
            .into_iter()
            .chain([Server::Log]);
        asked.map(|it| (it, Query::Amendments(missing))).collect()
    }

    /// The amendments of an answer that should be stored.
    pub fn take(
        &self,
        genesis: &Genesis,
        log: &AmendmentLog,
        answer: Vec<Arc<SignedAmendment>>,
    ) -> Vec<Arc<SignedAmendment>> {
        if !self.missing.is_some_and(|it| it.are_met_by(&answer)) {
            return Vec::new();
        }
        let signed = answer
            .into_iter()
            .take_while(|it| genesis.has_authorized(it));
        signed
            .filter(|it| log.get(&it.amendment.hash()).is_none())
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use tidemark_types::{Change, Epoch, Membership};

    use super::*;
    use crate::fixtures::Network;

    /// Nobody has given the first amendment. The chain names a new one after each turn.
    #[test]
    fn newer_amendments_do_not_restart_the_search_for_an_old_one() {
        let (genesis, tuning) = (Network::new().genesis, Tuning::default());
        let mut membership = Membership::clone(&genesis);
        let mut amend = || {
            let amendment = membership.draft(Change::Registry(Default::default()), Epoch(9));
            membership = membership.apply(&amendment).unwrap();
            (
                Arc::new(amendment.sign(&genesis, [])),
                membership.editions(),
            )
        };
        amend();
        let mut log = AmendmentLog::default();
        let servers = ["a", "b", "c", "d"].map(|it| Server::Url(it.into()));
        let (mut search, mut asked) = (AmendmentSearch::new(&genesis, tuning), Vec::new());
        for turn in 0..4 {
            let (now_ms, (new, named)) = (turn * tuning.silence_ms, amend());
            search.update(named, &log);
            search.step(now_ms, || servers.to_vec());
            log.insert(new);
            search.update(named, &log);
            let mut queries = search.step(now_ms, || servers.to_vec());
            asked.push(queries.remove(0).0);
        }
        assert!(servers.iter().all(|it| asked[..4].contains(it)));
    }
}
