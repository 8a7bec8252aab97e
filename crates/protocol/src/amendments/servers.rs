//! Fetches from servers the registry's amendments that the chain names. An observer has no other
//! source, and nor has a committee of newcomers.
//!
//! Each *turn* asks the anchor log and one other server. A copy without its signature is taken only
//! once every server has had a whole turn to give that very amendment.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use tidemark_types::{
    AmendmentKind, AmendmentLog, Edition, Editions, Genesis, Hash, MissingAmendments,
    SignedAmendment,
};

use super::unsigned::SignatureSearch;
use crate::{Query, Server, Tuning};

pub(crate) struct AmendmentSearch {
    /// We hold every amendment of the registry up to this one.
    pub held: Edition,
    /// What we lack after that.
    missing: Option<MissingAmendments>,
    /// The turns that have begun for each amendment, since a newer one may interrupt the search for
    /// an older. A turn's number says which server it asks.
    turns: BTreeMap<Hash, Range<usize>>,
    /// How many turns have begun in all. Each amendment's are numbered from here, so that the same
    /// server is not always first.
    all_turns: usize,
    turn_ms: u64,
    due_at: u64,
    signatures: SignatureSearch,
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
            signatures: SignatureSearch::default(),
        }
    }

    /// Works out what the `log` lacks of the registry that the last batch has `named`. Once it lacks
    /// nothing, this returns the amendments by which `held` has grown.
    pub fn update(&mut self, named: Editions, log: &AmendmentLog) -> Vec<Arc<SignedAmendment>> {
        match log.path(named.with(AmendmentKind::Registry, self.held), named) {
            Ok(path) => {
                (self.held, self.missing) = (named.registry, None);
                self.turns.clear();
                self.signatures.check(&path);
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
    pub fn step(
        &mut self,
        now_ms: u64,
        held: (&Genesis, &AmendmentLog),
        servers: impl Fn() -> Vec<Server>,
    ) -> Vec<(Server, Query)> {
        let with_log = || [vec![Server::Log], servers()].concat();
        let mut asks = Vec::from_iter(self.signatures.step(now_ms, held, with_log));
        if let Some(missing) = self.missing.filter(|_| now_ms >= self.due_at) {
            let (servers, first) = (servers(), self.all_turns);
            let turns = self.turns.entry(missing.last).or_insert(first..first);
            let next = turns.end.checked_rem(servers.len());
            turns.end += 1;
            (self.all_turns, self.due_at) = (first + 1, now_ms + self.turn_ms);
            asks.extend(next.map(|it| (servers[it].clone(), missing)));
            asks.push((Server::Log, missing));
        }
        let query = |(server, missing)| (server, Query::Amendments(missing));
        asks.into_iter().map(query).collect()
    }

    /// The amendments of an answer that should be stored, given how many `servers` there are to ask.
    pub fn take(
        &mut self,
        (genesis, log): (&Genesis, &AmendmentLog),
        servers: usize,
        answer: Vec<Arc<SignedAmendment>>,
    ) -> Vec<Arc<SignedAmendment>> {
        let Some(missing) = self.missing.filter(|it| it.are_met_by(&answer)) else {
            return Vec::from_iter(self.signatures.take(genesis, &answer));
        };
        let turns = self.turns.get(&missing.last).cloned().unwrap_or_default();
        let mut taken = Vec::new();
        for copy in answer {
            if !genesis.has_authorized(&copy) {
                if turns.len() <= servers {
                    break;
                }
                // The turns go on counting, or a history of unsigned copies would wait for every
                // server at each answer.
                self.turns.insert(copy.amendment.previous, turns.clone());
            }
            if log.get(&copy.amendment.hash()).is_none() {
                taken.push(copy);
            }
        }
        taken
    }
}

#[cfg(test)]
mod tests {
    use tidemark_types::{Change, Epoch, Membership};

    use super::*;
    use crate::fixtures::Network;

    /// No copy of the first amendment is signed. The chain names a new one after each turn.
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
        let (old, mut log) = (amend().0, AmendmentLog::default());
        let servers = ["a", "b", "c", "d"].map(|it| Server::Url(it.into()));
        let (mut search, mut asked) = (AmendmentSearch::new(&genesis, tuning), Vec::new());
        let is_taken = |turn: &u64| {
            let (now_ms, (new, named)) = (turn * tuning.silence_ms, amend());
            search.update(named, &log);
            search.step(now_ms, (&genesis, &log), || servers.to_vec());
            log.insert(new);
            search.update(named, &log);
            let mut queries = search.step(now_ms, (&genesis, &log), || servers.to_vec());
            asked.push(queries.remove(0).0);
            let taken = search.take((&genesis, &log), servers.len(), vec![old.clone()]);
            !taken.is_empty()
        };
        assert_eq!((0..20).find(is_taken), Some(4));
        assert!(servers.iter().all(|it| asked[..4].contains(it)));
    }
}
