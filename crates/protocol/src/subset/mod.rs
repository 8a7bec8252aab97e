//! The common subset: which digests, a quorum or more, make up an epoch's batch.
//!
//! This is "vote on each" (Ben-Or, Kelmer and Rabin; HoneyBadgerBFT):
//!
//! 1. Every digest goes by reliable broadcast, so an owner has at most one, and all can get it.
//! 2. Each owner has a binary agreement on whether its digest is in. Input 1 on delivering it.
//! 3. Once a quorum of agreements have *decided* 1, input 0 to the rest. Doing so on delivering a
//!    quorum would be too soon: validators deliver different quorums, and every one could lose.
//! 4. When all have decided, the subset is the digests whose agreements decided 1.

mod agreement;
mod ballot;
mod broadcast;
mod coin;
mod tally;
#[cfg(test)]
mod tests;

use std::{collections::BTreeSet, mem, sync::Arc};

use tidemark_types::{Committee, Epoch, Genesis, Hash, ValidatorId, ValidatorSet};

use self::{agreement::Agreement, broadcast::Broadcast, coin::Coin};
pub use self::{
    ballot::{Ballot, Note, Round, View, Vote},
    coin::{CoinKey, CoinKeyError, CoinShare},
};
use crate::{Fault, Mark};

/// One validator's part in choosing one epoch's subset.
pub struct Subset {
    voice: Voice,
    /// Everything that we have sent.
    said: Ballot,
    offered: BTreeSet<(ValidatorId, Hash)>,
    /// By owner.
    instances: Vec<Instance>,
    /// Whether anything has come in since the last step.
    stirred: bool,
}

struct Instance {
    owner: ValidatorId,
    broadcast: Broadcast,
    agreement: Agreement,
}

/// Who we are, and what we will say at the next step.
struct Voice {
    me: ValidatorId,
    committee: Committee,
    ballot: Ballot,
    marks: Vec<Mark>,
}

impl Voice {
    fn new(me: ValidatorId, committee: Committee) -> Self {
        Self { me, committee, ballot: Ballot::default(), marks: Vec::new() }
    }
}

/// What a subset asks its validator to do.
#[derive(Debug, Default)]
#[must_use]
pub struct SubsetStep {
    /// To be synced before any ballot leaves.
    pub notes: Vec<Note>,
    /// Each with the peers to send it to.
    pub ballots: Vec<(ValidatorSet, Ballot)>,
    /// The rare paths taken.
    pub marks: Vec<Mark>,
}

/// The agreed subset.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outcome {
    /// A quorum or more, sorted by owner.
    pub digests: Vec<(ValidatorId, Hash)>,
}

impl Outcome {
    /// The order for the next batch's header. Voting on each favours nobody, so it never changes.
    pub fn next_order(
        &self,
        previous: &[ValidatorId],
        _hints: &[ValidatorSet],
        _committee: Committee,
    ) -> Vec<ValidatorId> {
        previous.to_vec()
    }
}

impl Subset {
    /// Starts with nothing heard and nothing said.
    pub fn new(genesis: &Genesis, me: ValidatorId, epoch: Epoch, coin: Arc<CoinKey>) -> Self {
        let committee = genesis.committee();
        let instance = |owner| Instance {
            owner,
            broadcast: Broadcast::default(),
            agreement: Agreement::new(Coin { key: coin.clone(), epoch, subject: owner }),
        };
        Self {
            voice: Voice::new(me, committee),
            said: Ballot::default(),
            offered: BTreeSet::new(),
            instances: committee.members().map(instance).collect(),
            stirred: false,
        }
    }

    /// Replays a note after a restart. All notes come in order, before any other call.
    pub fn restore(&mut self, Note::Said(ballot): Note) {
        self.count(self.voice.me, &ballot).expect("the journal holds only our own ballots");
        self.said.merge(&ballot);
    }

    /// Says that we hold this signed digest and every parcel that it lists, and that they will be
    /// on disk before the next step's ballots leave.
    pub fn offer(&mut self, owner: ValidatorId, digest: Hash) {
        self.stirred |= self.offered.insert((owner, digest));
        // Step 1.
        self.instances[owner.index()].broadcast.echo(owner, digest, &mut self.voice);
    }

    /// Takes in a peer's ballot, up to the first fault in it.
    pub fn receive(&mut self, from: ValidatorId, ballot: Ballot) -> Result<(), Fault> {
        if from == self.voice.me || !self.voice.committee.contains(from) {
            return Err(Fault::MalformedBallot);
        }
        self.count(from, &ballot)
    }

    /// Acts on all that has come in.
    pub fn step(&mut self) -> SubsetStep {
        if !mem::take(&mut self.stirred) {
            return SubsetStep::default();
        }
        self.advance();
        let mut step = SubsetStep { marks: mem::take(&mut self.voice.marks), ..Default::default() };
        let ballot = mem::take(&mut self.voice.ballot);
        if !ballot.is_empty() {
            let peers = self.voice.committee.everyone() - ValidatorSet::of(self.voice.me);
            self.said.merge(&ballot);
            step.notes.push(Note::Said(ballot.clone()));
            step.ballots.push((peers, ballot));
        }
        step
    }

    /// All that we ever said. Sending it now and then makes up for any loss, and any restart.
    pub fn repeat(&self) -> Vec<Ballot> {
        if self.said.is_empty() { Vec::new() } else { vec![self.said.clone()] }
    }

    /// The digests to fetch and offer, each with the peers who claim to hold it: at most three an
    /// owner, since each needs f+1 echoes.
    pub fn wanted(&self) -> Vec<(ValidatorId, Hash, ValidatorSet)> {
        let faults = self.voice.committee.faults();
        let vouched = self.instances.iter().flat_map(|instance| {
            let hashes = instance.broadcast.vouched(faults);
            hashes.map(|(hash, holders)| (instance.owner, hash, holders))
        });
        vouched.filter(|(owner, hash, _)| !self.offered.contains(&(*owner, *hash))).collect()
    }

    /// Step 4: the subset, once it is agreed and all its digests have been offered.
    pub fn outcome(&self, _previous: &[ValidatorId]) -> Option<Outcome> {
        let mut digests = Vec::new();
        for Instance { owner, broadcast, agreement } in &self.instances {
            if agreement.decision()? {
                let hash = broadcast.delivered(self.voice.committee.quorum())?;
                digests.push(*self.offered.get(&(*owner, hash))?);
            }
        }
        Some(Outcome { digests })
    }

    /// Our opinion of this epoch, for our next digest. Voting on each has none.
    pub fn hint(&self) -> ValidatorSet {
        ValidatorSet::EMPTY
    }

    fn count(&mut self, from: ValidatorId, ballot: &Ballot) -> Result<(), Fault> {
        self.stirred = true;
        for (owner, hash) in &ballot.echoes {
            self.instance(*owner)?.broadcast.echoes.add(from, *hash)?;
        }
        for (owner, hash) in &ballot.readies {
            self.instance(*owner)?.broadcast.readies.add(from, *hash)?;
        }
        let ours = from == self.voice.me;
        for (vote, subjects) in &ballot.votes {
            for subject in subjects.iter() {
                let agreement = &mut self.instance(subject)?.agreement;
                if ours { agreement.own(from, *vote) } else { agreement.hear(from, *vote)? }
            }
        }
        Ok(())
    }

    fn instance(&mut self, owner: ValidatorId) -> Result<&mut Instance, Fault> {
        self.instances.get_mut(owner.index()).ok_or(Fault::MalformedBallot)
    }

    fn advance(&mut self) {
        let voice = &mut self.voice;
        let quorum = voice.committee.quorum();
        for Instance { owner, broadcast, agreement } in &mut self.instances {
            broadcast.advance(*owner, voice);
            // Step 2.
            if broadcast.delivered(quorum).is_some() {
                agreement.input(true, voice);
            }
            agreement.advance(voice);
        }
        // Step 3.
        let is_in = |instance: &&Instance| instance.agreement.decision() == Some(true);
        if self.instances.iter().filter(is_in).count() >= quorum {
            for Instance { agreement, .. } in &mut self.instances {
                agreement.input(false, voice);
                agreement.advance(voice);
            }
        }
    }
}
