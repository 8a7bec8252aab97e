//! Bracha's reliable broadcast, of a hash, with a way to give up on it.
//!
//! An owner who lies can show different things to different validators, or show some of them
//! nothing. Two all-to-all steps take that power away:
//!
//! 1. ECHO the first thing of the owner's that you hold in full, or else say NEVER.
//! 2. Send READY on a quorum of ECHOs. Two quorums share an honest validator, who echoes once, so
//!    all honest READYs name the same hash, and after a quorum of NEVERs there are none.
//! 3. Send READY on f+1 READYs too, since one of those is honest.
//! 4. Deliver on a quorum of READYs. At least f+1 of them are honest, so every honest validator
//!    takes step 3, and delivers as well.
//!
//! Only the hash travels. What it stands for is with the f+1 or more honest validators who echoed.

use tidemark_types::{Committee, Hash, ValidatorId};

use super::ballot_writer::BallotWriter;
use super::tally::Tally;
use crate::Mark;

/// One owner's broadcast, as one validator sees it.
#[derive(Default)]
pub(super) struct Broadcast {
    /// `None` is NEVER.
    pub echoes: Tally<Option<Hash>>,
    pub readies: Tally<Hash>,
    delivered: Option<Hash>,
}

impl Broadcast {
    /// Step 1. Says whether this is our first word, and so is to be sent.
    pub fn echo(&mut self, hash: Option<Hash>, me: ValidatorId) -> bool {
        !self.echoes.has(me) && self.echoes.add(me, hash).is_ok()
    }

    pub fn echoed_by(&self, voter: ValidatorId) -> Option<Hash> {
        self.echoes
            .iter()
            .find(|(_, backers)| backers.contains(voter))?
            .0
    }

    /// A hash that f+1 have echoed, so that someone honest had it from the owner.
    pub fn vouched(&self, committee: Committee) -> Option<Hash> {
        let backed = self
            .echoes
            .iter()
            .filter(|(_, backers)| backers.len() > committee.faults());
        backed.filter_map(|(hash, _)| hash).next()
    }

    /// Steps 2 to 4.
    pub fn advance(&mut self, owner: ValidatorId, writer: &mut BallotWriter) {
        let committee = writer.committee;
        if !self.readies.has(writer.me) {
            let echoed = self.echoes.reaching(committee.quorum()).flatten();
            let Some(hash) = echoed.or(self.readies.reaching(committee.faults() + 1)) else {
                return;
            };
            self.readies
                .add(writer.me, hash)
                .expect("this is our first READY");
            writer.ballot.readies.insert(owner, hash);
            writer
                .marks
                .extend(echoed.is_none().then_some(Mark::ReadyAmplified));
        }
        self.delivered = self
            .delivered
            .or_else(|| self.readies.reaching(committee.quorum()));
    }

    /// Delivers on proof of a quorum of ECHOs. The caller must pass that proof on to everyone.
    pub fn deliver(&mut self, hash: Hash) {
        self.delivered = Some(hash);
    }

    pub fn delivered(&self) -> Option<Hash> {
        self.delivered
    }

    /// Whether no honest validator has delivered anything, or ever will.
    pub fn is_dead(&self, committee: Committee) -> bool {
        self.echoes.backers(None).len() >= committee.quorum()
    }
}
