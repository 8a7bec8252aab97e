//! Fetches from servers the registry's amendments that the chain names. An observer has no other
//! source, and nor has a committee of newcomers.
//!
//! Each *turn* asks the anchor log and one other server. A copy without its signature is taken only
//! once every server has had a whole turn to give that very amendment.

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
    /// The amendment that `turns` counts for.
    sought: Hash,
    /// How many turns have begun.
    turns: usize,
    /// The same, for all amendments. It says whose turn is next.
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
            sought: Hash::ZERO,
            turns: 0,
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
                self.signatures.check(&path);
                path
            }
            Err(missing) => {
                if missing.last != self.sought {
                    (self.sought, self.turns, self.due_at) = (missing.last, 0, 0);
                }
                self.missing = Some(missing);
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
            (self.turns, self.due_at) = (self.turns + 1, now_ms + self.turn_ms);
            let servers = servers();
            let next = self.all_turns.checked_rem(servers.len());
            self.all_turns += 1;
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
        if !self.missing.is_some_and(|it| it.are_met_by(&answer)) {
            return Vec::from_iter(self.signatures.take(genesis, &answer));
        }
        let mut taken = Vec::new();
        for copy in answer {
            if !genesis.has_authorized(&copy) {
                if self.turns <= servers {
                    break;
                }
                // The turns go on counting, or a history of unsigned copies would wait for every
                // server at each answer.
                (self.sought, self.due_at) = (copy.amendment.previous, 0);
            }
            if log.get(&copy.amendment.hash()).is_none() {
                taken.push(copy);
            }
        }
        taken
    }
}
