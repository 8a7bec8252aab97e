//! Reliable broadcast: makes sure that all honest validators get the same pick from an owner, or
//! that none of them gets any.
//!
//! A lying owner can send different picks to different validators, or send nothing to some.
//! Bracha's algorithm prevents any harm from that with two all-to-all messages, ECHO and READY. We
//! add a third, NEVER, to give up on an owner that seems to be absent.
//!
//! 1. Send ECHO for the owner's pick once you hold all its digests, or else send NEVER. Send only
//!    one of these.
//! 2. Send READY when a quorum have echoed one pick. Two quorums share an honest validator, which
//!    echoes only once. So all honest READYs name the same pick, and after a quorum of NEVERs there
//!    are none.
//! 3. Also send READY when f + 1 others have sent it, since one of those is honest.
//! 4. *Deliver* the pick, that is, take it as the owner's, when a quorum have sent READY. At least
//!    f + 1 of them are honest, so every honest validator takes step 3, and delivers too.
//!
//! These messages carry only the pick's hash. The pick itself can be had from the honest validators
//! that echoed it, of which there are at least f + 1.

use tidemark_types::{Committee, Hash, ValidatorId};

use super::ballot_writer::BallotWriter;
use super::tally::Tally;
use crate::Mark;

/// One owner's broadcast, as one validator sees it.
#[derive(Default)]
pub(super) struct Broadcast {
    /// Each validator's ECHO, or `None` for its NEVER.
    pub echoes: Tally<Option<Hash>>,
    pub readies: Tally<Hash>,
    delivered: Option<Hash>,
}

impl Broadcast {
    /// Step 1: counts our own ECHO or NEVER. It returns false if we have sent one already, in which
    /// case this one must not be sent.
    pub fn echo(&mut self, hash: Option<Hash>, me: ValidatorId) -> bool {
        !self.echoes.has(me) && self.echoes.add(me, hash).is_ok()
    }

    pub fn echoed_by(&self, voter: ValidatorId) -> Option<Hash> {
        self.echoes
            .iter()
            .find(|(_, backers)| backers.contains(voter))?
            .0
    }

    /// A pick that f + 1 validators have echoed. One of them is honest, so the owner really sent
    /// it.
    pub fn vouched(&self, committee: Committee) -> Option<Hash> {
        let backed = self
            .echoes
            .iter()
            .filter(|(_, backers)| backers.len() > committee.faults());
        backed.filter_map(|(hash, _)| hash).next()
    }

    /// Steps 2 to 4: sends READY and delivers, as soon as the counts allow.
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

    /// Delivers a pick that a quorum have echoed with signatures. The caller must forward those
    /// signatures to everyone.
    pub fn deliver(&mut self, hash: Hash) {
        self.delivered = Some(hash);
    }

    pub fn delivered(&self) -> Option<Hash> {
        self.delivered
    }

    /// Whether a quorum have sent NEVER, so that no honest validator has delivered a pick of this
    /// owner's, or ever will.
    pub fn is_dead(&self, committee: Committee) -> bool {
        self.echoes.backers(None).len() >= committee.quorum()
    }
}
