//! Runs one epoch's subsets on a simulated network.
//!
//! Each subset is wrapped in a minimal validator, which sends its digest, fetches the digests that
//! the subset wants, repeats its ballots, restarts, and signs the outcome.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::rc::Rc;

use tidemark_types::{Committee, Epoch, Hash, ValidatorId, ValidatorSet};

use super::Founders;
use crate::Mark;
use crate::subset::{Ballot, ChosenSubset, Note, Subset};

/// Simulated milliseconds since the cutoff.
pub type Time = u64;

const REPEAT_EVERY: Time = 500;
const GIVE_UP: Time = 600_000;

/// Decides the fate of each message.
pub trait Network {
    /// How long it takes, or `None` if it is lost.
    fn delay(&mut self, now: Time, from: ValidatorId, to: ValidatorId) -> Option<Time>;

    /// What liars without a node send, on overhearing the moment that a node sends something.
    fn overhear(&mut self, _now: Time, _from: ValidatorId, _: &Event) -> Vec<Lie> {
        Vec::new()
    }
}

/// A message that liars have made to arrive at a time of their choice.
pub struct Lie {
    pub at: Time,
    pub to: ValidatorSet,
    pub event: Event,
}

/// How a validator behaves. A crashed one has no node at all.
#[derive(Clone, Copy, PartialEq)]
pub enum Conduct {
    Honest,
    /// Follows the protocol, but talks only to these. Two twins with one key contradict each other.
    Twin(ValidatorSet),
    /// Agrees with everybody, by sending each ballot back. Its coin shares parse, and are wrong.
    Mirror,
}

struct Node {
    id: ValidatorId,
    conduct: Conduct,
    subset: Subset,
    wal: Vec<Note>,
    /// Its own digest, once sealed.
    digest: Option<Hash>,
    held: BTreeSet<(ValidatorId, Hash)>,
    /// The digests that it is fetching, with those whom it has asked.
    fetching: BTreeMap<Hash, ValidatorSet>,
    /// The outcomes that it has signed, with when.
    signed: Vec<(Time, ChosenSubset)>,
}

impl Node {
    fn is_finished(&self) -> bool {
        let favourite = self
            .subset
            .order
            .first()
            .map(|it| &self.subset.candidates[it.index()]);
        favourite.is_some_and(|it| it.agreement.decision().is_some())
            && self.subset.outcome().is_some()
    }
}

#[derive(Clone)]
pub enum Event {
    Seal,
    /// The previous batch is final.
    Rank,
    /// The validator waits for these owners' picks from now on.
    WaitFor(ValidatorSet),
    Repeat,
    Restart,
    Digest(ValidatorId, Hash),
    Ballot(ValidatorId, Rc<Ballot>),
}

pub struct Mesh<'a, N> {
    founders: &'a Founders,
    committee: Committee,
    epoch: Epoch,
    order: Vec<ValidatorId>,
    network: N,
    nodes: Vec<Node>,
    now: Time,
    /// By time and then node, so that a node takes in all that is due before it steps.
    events: BTreeMap<(Time, usize), Vec<Event>>,
    pub marks: Vec<Mark>,
    /// Those whose coin shares an honest validator found to be bad.
    blamed: ValidatorSet,
}

impl<'a, N: Network> Mesh<'a, N> {
    pub fn new(founders: &'a Founders, epoch: Epoch, order: Vec<ValidatorId>, network: N) -> Self {
        Self {
            founders,
            committee: founders.genesis.committee(),
            epoch,
            order,
            network,
            nodes: Vec::new(),
            now: 0,
            events: BTreeMap::new(),
            marks: Vec::new(),
            blamed: ValidatorSet::EMPTY,
        }
    }

    /// Adds a node that seals its digest at `seals`, learns the order at `ranks`, and loses its
    /// memory at each of `restarts`.
    pub fn join(
        &mut self,
        id: ValidatorId,
        conduct: Conduct,
        [seals, ranks]: [Time; 2],
        restarts: &[Time],
    ) {
        let node = self.nodes.len();
        self.nodes.push(Node {
            id,
            conduct,
            subset: self.founders.subset(id, self.epoch),
            wal: Vec::new(),
            digest: None,
            held: BTreeSet::new(),
            fetching: BTreeMap::new(),
            signed: Vec::new(),
        });
        self.schedule(seals, node, Event::Seal);
        self.schedule(ranks, node, Event::Rank);
        self.schedule(seals + REPEAT_EVERY, node, Event::Repeat);
        restarts
            .iter()
            .for_each(|at| self.schedule(*at, node, Event::Restart));
    }

    /// Has the node that joined last wait for the picks of `owners`, until `patience` has passed.
    pub fn wait_for(&mut self, owners: ValidatorSet, patience: Time) {
        let node = self.nodes.len() - 1;
        self.schedule(0, node, Event::WaitFor(owners));
        self.schedule(patience, node, Event::WaitFor(ValidatorSet::EMPTY));
    }

    /// Runs until every honest validator has decided, and checks what a subset promises.
    pub fn run(&mut self) -> ChosenSubset {
        loop {
            let ((now, node), events) = self.events.pop_first().expect("repeats never end");
            assert!(now < GIVE_UP, "epoch {} is stuck", self.epoch);
            self.now = now;
            events
                .into_iter()
                .for_each(|event| self.handle(node, event));
            self.step(node);
            if self.nodes[node].is_finished() && self.honest().all(Node::is_finished) {
                break;
            }
        }
        let outcome = self
            .honest()
            .find_map(|node| node.subset.outcome())
            .unwrap();
        let liars = self.committee.size() - self.honest().count();
        assert!(outcome.digests.len() >= self.committee.quorum());
        assert!(outcome.digests.is_sorted_by(|a, b| a.0 < b.0));
        assert_eq!(
            self.marks.contains(&Mark::BadCoinShare),
            !self.blamed.is_empty()
        );
        for node in self.honest() {
            assert!(!self.blamed.contains(node.id));
            assert!(
                outcome
                    .digests
                    .iter()
                    .all(|digest| node.held.contains(digest))
            );
            assert_eq!(
                node.subset.outcome().as_ref(),
                Some(&outcome),
                "epoch {}",
                self.epoch
            );
            assert!(node.signed.len() <= 2);
            for (_, rival) in node.signed.iter().filter(|(_, signed)| *signed != outcome) {
                let signers = self.signatures(rival).len() + liars;
                assert!(
                    signers < self.committee.quorum(),
                    "epoch {} has two batches",
                    self.epoch
                );
            }
        }
        outcome
    }

    /// When each honest validator signed `outcome`.
    pub fn signatures(&self, outcome: &ChosenSubset) -> Vec<(ValidatorId, Time)> {
        let signed = |node: &Node| {
            node.signed
                .iter()
                .find(|(_, signed)| signed == outcome)
                .map(|(at, _)| (node.id, *at))
        };
        self.honest().filter_map(signed).collect()
    }

    /// Whether an honest validator signed a batch that lost.
    pub fn signed_twice(&self) -> bool {
        self.honest().any(|node| node.signed.len() > 1)
    }

    fn honest(&self) -> impl Iterator<Item = &Node> {
        self.nodes
            .iter()
            .filter(|node| node.conduct == Conduct::Honest)
    }

    fn handle(&mut self, index: usize, event: Event) {
        let everyone = self.committee.everyone();
        let honest: ValidatorSet = self.honest().map(|node| node.id).collect();
        let node = &mut self.nodes[index];
        let (id, conduct) = (node.id, node.conduct);
        match event {
            Event::Seal => {
                let digest = Hash::tagged("digest", &index);
                node.digest = Some(digest);
                self.handle(index, Event::Digest(id, digest));
                self.send(index, everyone, Event::Digest(id, digest));
            }
            Event::Rank => node.subset.rank(&self.order),
            Event::WaitFor(owners) => node.subset.wait_for(owners),
            Event::Repeat => {
                node.fetching.clear();
                let digest = node.digest.map(|digest| Event::Digest(id, digest));
                let ballots = node
                    .subset
                    .repeat()
                    .map(|said| Event::Ballot(id, said.into()));
                digest
                    .into_iter()
                    .chain(ballots)
                    .for_each(|said| self.send(index, everyone, said));
                self.schedule(self.now + REPEAT_EVERY, index, Event::Repeat);
            }
            Event::Restart => {
                let order = node.subset.order.clone();
                node.subset = self.founders.subset(id, self.epoch);
                node.wal
                    .iter()
                    .for_each(|note| node.subset.restore(note.clone()));
                node.subset.rank(&order);
                node.held
                    .iter()
                    .for_each(|(owner, hash)| node.subset.offer(*owner, *hash));
            }
            Event::Digest(..) if conduct == Conduct::Mirror => {}
            Event::Digest(owner, hash) => {
                node.held.insert((owner, hash));
                node.subset.offer(owner, hash);
            }
            Event::Ballot(from, ballot) if conduct == Conduct::Mirror => {
                self.send(
                    index,
                    ValidatorSet::of(from) & honest,
                    Event::Ballot(id, ballot),
                );
            }
            Event::Ballot(from, ballot) => {
                let verdict = node.subset.receive(from, Rc::unwrap_or_clone(ballot));
                assert!(
                    verdict.is_ok() || !honest.contains(from),
                    "{from} is honest: {verdict:?}"
                );
            }
        }
    }

    fn step(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        let (id, step) = (node.id, node.subset.step());
        node.wal.extend(step.notes);
        if let Some(outcome) = node.subset.outcome()
            && node.signed.iter().all(|(_, signed)| *signed != outcome)
        {
            node.signed.push((self.now, outcome));
        }
        if node.conduct == Conduct::Honest {
            self.marks.extend(step.marks);
            self.blamed = self.blamed | step.faults.iter().map(|(peer, _)| *peer).collect();
        }
        for (hash, holders) in node.subset.wanted() {
            let asked = mem::replace(self.nodes[index].fetching.entry(hash).or_default(), holders);
            self.fetch(index, hash, holders - asked);
        }
        if let Some(ballot) = step.ballot {
            self.send(
                index,
                self.committee.everyone(),
                Event::Ballot(id, ballot.into()),
            );
        }
    }

    /// Those who hold it answer, though a twin answers only its audience.
    fn fetch(&mut self, index: usize, hash: Hash, holders: ValidatorSet) {
        let (now, me) = (self.now, self.nodes[index].id);
        let answer = |node: &Node| {
            let node = Some(node).filter(|node| holders.contains(node.id))?;
            let (owner, _) = node.held.iter().find(|(_, held)| *held == hash)?;
            let is_shy = matches!(node.conduct, Conduct::Twin(audience) if !audience.contains(me));
            (!is_shy).then_some((node.id, *owner))
        };
        for (holder, owner) in Vec::from_iter(self.nodes.iter().filter_map(answer)) {
            let there = self.network.delay(now, me, holder);
            if let Some((there, back)) = there.zip(self.network.delay(now, holder, me)) {
                self.schedule(now + there + back, index, Event::Digest(owner, hash));
            }
        }
    }

    fn send(&mut self, sender: usize, to: ValidatorSet, event: Event) {
        let from = self.nodes[sender].id;
        for Lie { at, to, event } in self.network.overhear(self.now, from, &event) {
            for index in 0..self.nodes.len() {
                if to.contains(self.nodes[index].id) {
                    self.schedule(at.max(self.now + 1), index, event.clone());
                }
            }
        }
        let to = match self.nodes[sender].conduct {
            Conduct::Twin(audience) => to & audience,
            Conduct::Honest | Conduct::Mirror => to,
        };
        for index in 0..self.nodes.len() {
            let peer = self.nodes[index].id;
            if peer != from
                && to.contains(peer)
                && let Some(delay) = self.network.delay(self.now, from, peer)
            {
                self.schedule(self.now + delay, index, event.clone());
            }
        }
    }

    fn schedule(&mut self, at: Time, node: usize, event: Event) {
        self.events.entry((at, node)).or_default().push(event);
    }
}
