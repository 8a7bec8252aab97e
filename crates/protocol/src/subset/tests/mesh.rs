//! One epoch's subsets on a simulated network, with just enough validator around each: it sends
//! its digest, fetches what is wanted, repeats itself, restarts, and signs the outcome.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_types::{Committee, Epoch, Hash, ValidatorId, ValidatorSet};

use super::Founders;
use crate::{
    Mark,
    subset::{Ballot, Note, Outcome, Subset},
};

/// Simulated milliseconds since the cutoff.
pub type Time = u64;

const REPEAT_EVERY: Time = 500;
const GIVE_UP: Time = 600_000;

/// Decides the fate of each message.
pub trait Network {
    /// How long it takes, or `None` if it is lost.
    fn delay(&mut self, now: Time, from: ValidatorId, to: ValidatorId) -> Option<Time>;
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
    journal: Vec<Note>,
    /// Its own digest, once sealed.
    digest: Option<Hash>,
    held: BTreeSet<(ValidatorId, Hash)>,
    fetching: BTreeSet<(ValidatorId, Hash)>,
    /// The outcomes that it has signed, with when.
    signed: Vec<(Time, Outcome)>,
}

#[derive(Clone)]
enum Event {
    Seal,
    Repeat,
    Restart,
    Digest(ValidatorId, Hash),
    Ballot(ValidatorId, Ballot),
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
    /// How many ballots honest validators have sent, repeats aside.
    pub ballots: usize,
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
            ballots: 0,
        }
    }

    /// Adds a node that seals its digest at `seals`, and loses its memory at each of `restarts`.
    pub fn join(&mut self, id: ValidatorId, conduct: Conduct, seals: Time, restarts: &[Time]) {
        let node = self.nodes.len();
        self.nodes.push(Node {
            id,
            conduct,
            subset: self.founders.subset(id, self.epoch),
            journal: Vec::new(),
            digest: None,
            held: BTreeSet::new(),
            fetching: BTreeSet::new(),
            signed: Vec::new(),
        });
        self.schedule(seals, node, Event::Seal);
        self.schedule(seals + REPEAT_EVERY, node, Event::Repeat);
        restarts.iter().for_each(|at| self.schedule(*at, node, Event::Restart));
    }

    /// Runs until every honest validator has the same outcome, and checks what a subset promises.
    pub fn run(&mut self) -> Outcome {
        let outcome = loop {
            let ((now, node), events) = self.events.pop_first().expect("repeats never end");
            assert!(now < GIVE_UP, "epoch {} is stuck", self.epoch);
            self.now = now;
            events.into_iter().for_each(|event| self.handle(node, event));
            self.step(node);
            if let Some(outcome) = self.common_outcome() {
                break outcome;
            }
        };
        assert!(outcome.digests.len() >= self.committee.quorum());
        assert!(outcome.digests.is_sorted_by(|a, b| a.0 < b.0));
        for node in self.honest() {
            assert!(outcome.digests.iter().all(|digest| node.held.contains(digest)));
            assert_eq!(node.signed.len(), 1, "epoch {}: an outcome changed", self.epoch);
        }
        outcome
    }

    /// When each honest validator signed `outcome`.
    pub fn signatures(&self, outcome: &Outcome) -> Vec<(ValidatorId, Time)> {
        let signed = |node: &Node| {
            node.signed.iter().find(|(_, signed)| signed == outcome).map(|(at, _)| (node.id, *at))
        };
        self.honest().filter_map(signed).collect()
    }

    fn honest(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(|node| node.conduct == Conduct::Honest)
    }

    fn common_outcome(&self) -> Option<Outcome> {
        let mut outcomes = self.honest().map(|node| node.subset.outcome(&self.order));
        let first = outcomes.next()??;
        outcomes.all(|outcome| outcome.as_ref() == Some(&first)).then_some(first)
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
            Event::Repeat => {
                node.fetching.clear();
                let digest = node.digest.map(|digest| Event::Digest(id, digest));
                let ballots = node.subset.repeat().into_iter().map(|said| Event::Ballot(id, said));
                digest.into_iter().chain(ballots).for_each(|said| self.send(index, everyone, said));
                self.schedule(self.now + REPEAT_EVERY, index, Event::Repeat);
            }
            Event::Restart => {
                node.subset = self.founders.subset(id, self.epoch);
                node.journal.iter().for_each(|note| node.subset.restore(note.clone()));
                // Backwards, so that what came first before the restart need not come first now.
                node.held.iter().rev().for_each(|(owner, hash)| node.subset.offer(*owner, *hash));
            }
            Event::Digest(..) if conduct == Conduct::Mirror => {}
            Event::Digest(owner, hash) => {
                node.held.insert((owner, hash));
                node.subset.offer(owner, hash);
            }
            Event::Ballot(from, ballot) if conduct == Conduct::Mirror => {
                self.send(index, ValidatorSet::of(from) & honest, Event::Ballot(id, ballot));
            }
            Event::Ballot(from, ballot) => {
                let verdict = node.subset.receive(from, ballot);
                assert!(verdict.is_ok() || !honest.contains(from), "{from} is honest: {verdict:?}");
            }
        }
    }

    fn step(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        let (id, step) = (node.id, node.subset.step());
        node.journal.extend(step.notes);
        if let Some(outcome) = node.subset.outcome(&self.order)
            && node.signed.iter().all(|(_, signed)| *signed != outcome)
        {
            node.signed.push((self.now, outcome));
        }
        if node.conduct == Conduct::Honest {
            self.marks.extend(step.marks);
            self.ballots += step.ballots.iter().map(|(to, _)| to.len()).sum::<usize>();
        }
        for (owner, hash, holders) in node.subset.wanted() {
            if self.nodes[index].fetching.insert((owner, hash)) {
                self.fetch(index, (owner, hash), holders);
            }
        }
        for (to, ballot) in step.ballots {
            self.send(index, to, Event::Ballot(id, ballot));
        }
    }

    /// Only those who are honest, and really hold it, answer.
    fn fetch(&mut self, index: usize, digest: (ValidatorId, Hash), holders: ValidatorSet) {
        let (now, me) = (self.now, self.nodes[index].id);
        let answers = |node: &&Node| holders.contains(node.id) && node.held.contains(&digest);
        let holders: Vec<_> = self.honest().filter(answers).map(|node| node.id).collect();
        for holder in holders {
            let there = self.network.delay(now, me, holder);
            if let Some((there, back)) = there.zip(self.network.delay(now, holder, me)) {
                self.schedule(now + there + back, index, Event::Digest(digest.0, digest.1));
            }
        }
    }

    fn send(&mut self, sender: usize, to: ValidatorSet, event: Event) {
        let from = self.nodes[sender].id;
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
