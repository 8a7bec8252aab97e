//! The common subset: which digests, a quorum or more, make up an epoch's batch.
//!
//! Everyone proposes, and the first proposal to be agreed, in an order fixed by the previous
//! batch, wins. `docs/subset.md` has the proofs.
//!
//! 1. Holding a quorum of digests, send their hashes as your **pick**.
//! 2. Picks go by reliable broadcast: echo one when you hold all its digests. Echoes of the
//!    **favourite**, who is first in the order, are signed, which delivers its pick a step sooner.
//! 3. Each pick has a binary agreement. Vote 1 on delivering the pick, or else 0 once any of the
//!    agreements has decided 1. So they can't all decide 0.
//! 4. Having delivered f+1 picks, promise NEVER to echo those that have not even arrived. A quorum
//!    of NEVERs decides 0 at once, so the absent cost no round of voting.
//! 5. The subset is the first pick in the order whose agreement decides 1.
//! 6. A vote that would decide the favourite's agreement, if a quorum cast it, may be sent with a
//!    signature on the batch that would follow. A quorum of such signatures is then the decision.
//!
//! With a sound favourite that is three steps from digests to a final batch: pick, echo, sign.
//! The other picks are its understudies. A clock can put off a vote against a pick, in steps 3
//! and 4, and can do nothing else.

mod agreement;
mod ballot;
mod ballot_writer;
mod broadcast;
mod candidate;
mod coin;
mod endorsement;
mod order;
mod picks;
mod tally;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;

use tidemark_types::{Epoch, Genesis, Hash, SecretKey, ValidatorId, ValidatorSet};

pub use self::ballot::{Ballot, CoinShare, Endorsed, Endorsement, Note, Pick, Round, View, Vote};
use self::ballot_writer::BallotWriter;
use self::candidate::{Candidate, Offered};
use self::coin::Coin;
pub use self::coin::{CoinKey, CoinKeyError};
use self::endorsement::Endorsements;
pub use self::order::{ChosenSubset, Hint, Order};
use self::picks::Picks;
use crate::{Fault, Mark};

/// One validator's part in choosing one epoch's subset.
pub struct Subset {
    writer: BallotWriter,
    /// Everything that we have sent.
    said: Ballot,
    offered: Offered,
    picks: Picks,
    /// By owner.
    candidates: Vec<Candidate>,
    endorsements: Endorsements,
    /// Empty until the previous batch is final.
    order: Vec<ValidatorId>,
    /// Those against whose picks we cast no vote yet.
    awaited: ValidatorSet,
    /// Whether anything has come in since the last step.
    has_news: bool,
    /// Whether endorsements and early signatures are used. See [`Subset::forgo_shortcuts`].
    takes_shortcuts: bool,
}

/// What a subset asks its validator to do.
#[derive(Debug, Default)]
#[must_use]
pub struct SubsetStep {
    /// To be synced before the ballot leaves, or any signature on an outcome.
    pub notes: Vec<Note>,
    /// For every peer.
    pub ballot: Option<Ballot>,
    /// The rare paths taken.
    pub marks: Vec<Mark>,
    /// Faults in earlier ballots that came to light only now: coin shares are checked when needed.
    pub faults: Vec<(ValidatorId, Fault)>,
}

/// How long after closing our lane we wait for the picks of the peers that we can reach, given
/// our round trip to the nearest quorum. It is time enough for an honest pick to be delivered
/// with no help from liars, even if it lists something of theirs that everyone must fetch.
pub fn patience_ms(distance_ms: u64) -> u64 {
    // A longer wait would save more badly placed favourites, and give as much time to lying ones.
    const MOST_MS: u64 = 1300;
    distance_ms
        .saturating_mul(7)
        .saturating_add(300)
        .min(MOST_MS)
}

impl Subset {
    /// Starts with nothing heard and nothing said.
    pub fn new(genesis: Arc<Genesis>, epoch: Epoch, key: SecretKey, coin: Arc<CoinKey>) -> Self {
        let committee = genesis.committee();
        let candidate = |subject| {
            Candidate::new(Coin {
                key: coin.clone(),
                epoch,
                subject,
            })
        };
        Self {
            writer: BallotWriter::new(coin.holder(), committee),
            said: Ballot::default(),
            offered: Offered::new(),
            picks: Picks::default(),
            candidates: committee.members().map(candidate).collect(),
            endorsements: Endorsements::new(genesis, epoch, key),
            order: Vec::new(),
            awaited: ValidatorSet::EMPTY,
            has_news: false,
            takes_shortcuts: true,
        }
    }

    /// Turns off endorsements and early signatures, for an epoch that may have been voted on before
    /// a rescue. Call this first.
    ///
    /// A liar may have kept a quorum's signatures from then. Old endorsements would deliver a
    /// second pick of the favourite's. And if we signed a replaced batch early, we would take it
    /// as final on its old signatures, although another may still be agreed.
    pub fn forgo_shortcuts(&mut self) {
        self.takes_shortcuts = false;
    }

    /// Replays a note after a restart. All notes come in order, before any other call.
    pub fn restore(&mut self, note: Note) {
        match note {
            Note::Echoed(owner, pick) => self.candidates[owner.index()].keep(pick),
            Note::Said(ballot) => {
                self.count(self.writer.me, &ballot)
                    .expect("the write-ahead log holds our own ballots");
                self.said.merge(&ballot);
            }
        }
    }

    /// Gives the order in the previous batch's header, which must be final. Agreement goes on
    /// without it, but has no favourite, and its outcome can't be read.
    pub fn rank(&mut self, order: &[ValidatorId]) {
        if self.order.is_empty() {
            self.order = order.to_vec();
            self.has_news = true;
        }
    }

    /// The first in the order, once that is known.
    pub fn favourite(&self) -> Option<ValidatorId> {
        self.order.first().copied()
    }

    /// Puts off voting against these validators' picks, until a later call leaves them out. The
    /// caller names the peers that it can reach until [`patience_ms`] after its lane closed, and
    /// nobody from then on. Liars can hurry other picks along, but they can't hurry a clock.
    pub fn wait_for(&mut self, owners: ValidatorSet) {
        self.has_news |= mem::replace(&mut self.awaited, owners) != owners;
    }

    /// Says that we hold this signed digest and every parcel that it lists, and that they will be
    /// on disk before the next step's ballot leaves.
    pub fn offer(&mut self, owner: ValidatorId, digest: Hash) {
        self.has_news |= self.offered.insert((owner, digest));
    }

    /// Takes in a peer's ballot, up to the first fault in it.
    pub fn receive(&mut self, from: ValidatorId, ballot: Ballot) -> Result<(), Fault> {
        if from == self.writer.me || !self.writer.committee.contains(from) {
            return Err(Fault::MalformedBallot);
        }
        self.count(from, &ballot)
    }

    /// Acts on all that has come in.
    pub fn step(&mut self) -> SubsetStep {
        if !mem::take(&mut self.has_news) {
            return SubsetStep::default();
        }
        let known_forgers = self.writer.forgers;
        self.pick();
        self.broadcast();
        self.give_up_on_the_absent();
        self.vote();
        self.pass_on_picks();
        let BallotWriter {
            ballot,
            notes,
            marks,
            forgers,
            ..
        } = &mut self.writer;
        let (ballot, mut notes, marks) = (mem::take(ballot), mem::take(notes), mem::take(marks));
        let faults = (*forgers - known_forgers)
            .iter()
            .map(|it| (it, Fault::BadCoinShare))
            .collect();
        self.said.merge(&ballot);
        let ballot = ballot.unless_empty();
        notes.extend(ballot.clone().map(Box::new).map(Note::Said));
        SubsetStep {
            notes,
            ballot,
            marks,
            faults,
        }
    }

    /// All that we ever said. Sending it now and then makes up for any loss, and any restart.
    pub fn repeat(&self) -> Option<Ballot> {
        self.said.clone().unless_empty()
    }

    /// The digests to fetch and offer, each with the peers who claim to hold it: those that we
    /// lacked, at the last step, of the picks still in the running.
    pub fn wanted(&self) -> BTreeMap<Hash, ValidatorSet> {
        let mut wanted = BTreeMap::<_, ValidatorSet>::new();
        for (digest, holders) in self.candidates.iter().flat_map(Candidate::wanted) {
            let known = wanted.entry(digest).or_default();
            *known = *known | holders;
        }
        wanted
    }

    /// The subset whose batch we may sign, as of the last step. All its digests have been offered.
    ///
    /// By step 6 it may change, between two values at most, and then both batches are to be
    /// signed. Only the agreed one can gather a quorum.
    pub fn outcome(&self) -> Option<ChosenSubset> {
        let (place, winner) = self.winner()?;
        let pick = winner.delivered().and(winner.held())?;
        let skipped = self.order[..place].iter().copied().collect();
        Some(ChosenSubset {
            digests: pick.digests(),
            skipped,
        })
    }

    /// The favourite's pick, as soon as we hold it in full. It nearly always becomes the outcome
    /// a step later, so work on its batch may begin. That batch must not be signed until
    /// [`outcome`](Self::outcome) returns the same.
    pub fn likely_outcome(&self) -> Option<ChosenSubset> {
        let pick = self.candidates[self.favourite()?.index()].held()?;
        Some(ChosenSubset {
            digests: pick.digests(),
            skipped: ValidatorSet::EMPTY,
        })
    }

    /// What our next digest should say of this epoch, now that its batch is final. `lag_ms` is the
    /// time since our lane closed, and `distance_ms` our round trip to the nearest quorum.
    pub fn hint(&self, lag_ms: u64, distance_ms: u64) -> Hint {
        let [lag_ms, distance_ms] =
            [lag_ms, distance_ms].map(|ms| u32::try_from(ms).unwrap_or(u32::MAX));
        Hint {
            favourite: self.favourite(),
            lag_ms,
            distance_ms,
        }
    }

    fn count(&mut self, from: ValidatorId, ballot: &Ballot) -> Result<(), Fault> {
        self.has_news = true;
        let committee = self.writer.committee;
        if !ballot.is_well_formed(committee) {
            return Err(Fault::MalformedBallot);
        }
        let echoes = ballot
            .echoes
            .iter()
            .map(|(owner, pick)| (*owner, Some(*pick)));
        for (owner, echo) in echoes.chain(ballot.nevers.iter().map(|owner| (owner, None))) {
            self.candidates[owner.index()]
                .broadcast
                .echoes
                .add(from, echo)?;
        }
        for (owner, pick) in &ballot.readies {
            self.candidates[owner.index()]
                .broadcast
                .readies
                .add(from, *pick)?;
        }
        for (vote, subjects) in &ballot.votes {
            for subject in subjects.iter() {
                let agreement = &mut self.candidates[subject.index()].agreement;
                if from == self.writer.me {
                    agreement.own(from, *vote)
                } else {
                    agreement.hear(from, *vote)?
                }
            }
        }
        if self.takes_shortcuts {
            self.endorsements.hear(from, ballot)?;
        }
        if let Some(endorsed) = self.endorsements.endorsed() {
            self.candidates[endorsed.owner.index()]
                .broadcast
                .deliver(endorsed.pick);
        }
        ballot
            .picks
            .values()
            .for_each(|pick| self.picks.add(from, pick));
        if let Some(pick) = ballot.picks.get(&from) {
            self.candidates[from.index()].show(pick);
        }
        Ok(())
    }

    /// Step 1.
    fn pick(&mut self) {
        let me = self.writer.me;
        if self.said.picks.contains_key(&me) {
            return;
        }
        let pick = Pick(self.offered.iter().copied().collect());
        if pick.0.len() >= self.writer.committee.quorum() {
            self.candidates[me.index()].keep(pick.clone());
            self.writer.ballot.picks.insert(me, pick);
        }
    }

    /// Step 2.
    fn broadcast(&mut self) {
        let writer = &mut self.writer;
        for candidate in &mut self.candidates {
            candidate.follow_others(&self.picks, writer);
            candidate.echo_if_held(&self.offered, writer);
            candidate.broadcast.advance(candidate.owner, writer);
        }
        if let Some(favourite) = self.order.first().filter(|_| self.takes_shortcuts)
            && let Some(pick) = self.candidates[favourite.index()]
                .broadcast
                .echoed_by(writer.me)
        {
            self.endorsements.endorse(*favourite, pick, writer);
        }
        if let Some(endorsed) = self.endorsements.endorsed() {
            self.candidates[endorsed.owner.index()]
                .broadcast
                .deliver(endorsed.pick);
            // Liars may have shown their signatures only to us, and what we deliver, all must.
            if self.said.endorsed.is_none() {
                writer.ballot.endorsed = Some(endorsed.clone());
            }
        }
        // What was delivered just now may not be the pick that we were shown.
        for candidate in &mut self.candidates {
            candidate.follow_others(&self.picks, writer);
            candidate.echo_if_held(&self.offered, writer);
        }
    }

    /// Step 4. Any f+1 picks include an honest one, so liars can't run down this timer by being quick.
    fn give_up_on_the_absent(&mut self) {
        let delivered = self.those(|it| it.broadcast.delivered().is_some());
        if delivered.len() > self.writer.committee.faults() {
            for owner in (self.writer.committee.everyone() - self.awaited).iter() {
                self.candidates[owner.index()].give_up_if_absent(&mut self.writer);
            }
        }
    }

    /// Step 3.
    fn vote(&mut self) {
        let running = self.running();
        running
            .iter()
            .for_each(|owner| self.candidates[owner.index()].vote(&mut self.writer));
        if !self
            .those(|it| it.agreement.decision() == Some(true))
            .is_empty()
        {
            for owner in (running - self.awaited).iter() {
                let agreement = &mut self.candidates[owner.index()].agreement;
                agreement.admit(false);
                agreement.advance(&mut self.writer);
            }
        }
    }

    /// All but those behind a sure winner. They can't matter, and liars would have us toss coins
    /// for them.
    fn running(&self) -> ValidatorSet {
        let committee = self.writer.committee;
        let sure = self.those(|it| it.agreement.stopped_at(committee) == Some(true));
        let moot = self
            .order
            .iter()
            .skip_while(|it| !sure.contains(**it))
            .skip(1);
        committee.everyone() - moot.copied().collect()
    }

    /// Steps 5 and 6: who wins, and from which seat in the order.
    fn winner(&self) -> Option<(usize, &Candidate)> {
        for (place, owner) in self.order.iter().enumerate() {
            let candidate = &self.candidates[owner.index()];
            let leaning = || {
                candidate
                    .agreement
                    .leaning(self.writer.me)
                    .filter(|_| place == 0 && self.takes_shortcuts)
            };
            if candidate.agreement.decision().or_else(leaning)? {
                return Some((place, candidate));
            }
        }
        None
    }

    /// A liar may show its pick to no more than f+1 honest validators. So we pass on the winner's
    /// pick, and the favourite's as soon as we echo it.
    fn pass_on_picks(&mut self) {
        let me = self.writer.me;
        let favourite = self
            .order
            .first()
            .map(|owner| &self.candidates[owner.index()]);
        let echoed = favourite.and_then(|it| Some((0, it.owner, it.echoed_by(me)?)));
        let won = self
            .winner()
            .and_then(|(place, it)| Some((place, it.owner, it.delivered()?)));
        let news = [echoed, won].into_iter().flatten();
        let news = news.filter(|(_, owner, pick)| self.said.picks.get(owner) != Some(pick));
        let news = Vec::from_iter(news.map(|(place, owner, pick)| (place, owner, pick.clone())));
        for (place, owner, pick) in news {
            self.writer.ballot.picks.insert(owner, pick);
            self.writer
                .marks
                .extend((place > 0).then_some(Mark::FavouriteSkipped));
        }
    }

    fn those(&self, are: impl Fn(&Candidate) -> bool) -> ValidatorSet {
        self.candidates
            .iter()
            .filter(|it| are(it))
            .map(|it| it.owner)
            .collect()
    }
}
