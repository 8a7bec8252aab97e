//! Bracha's reliable broadcast, of a hash.
//!
//! An owner who lies can show different things to different validators, or show some of them
//! nothing. Two all-to-all steps take that power away:
//!
//! 1. ECHO the first thing of the owner's that you hold in full.
//! 2. Send READY on a quorum of ECHOs. Two quorums share an honest validator, who echoes once, so
//!    all honest READYs name the same hash.
//! 3. Send READY on f+1 READYs too, since one of those is honest.
//! 4. Deliver on a quorum of READYs. At least f+1 of them are honest, so every honest validator
//!    takes step 3, and delivers as well.
//!
//! Only the hash travels. What it stands for is with the f+1 or more honest validators who echoed.

use tidemark_types::{Hash, ValidatorId, ValidatorSet};

use super::{Voice, tally::Tally};
use crate::Mark;

/// One owner's broadcast, as one validator sees it.
#[derive(Default)]
pub(super) struct Broadcast {
    pub echoes: Tally<Hash>,
    pub readies: Tally<Hash>,
}

impl Broadcast {
    /// Step 1.
    pub fn echo(&mut self, owner: ValidatorId, hash: Hash, voice: &mut Voice) {
        if !self.echoes.has(voice.me) {
            self.echoes.add(voice.me, hash).expect("this is our first ECHO");
            voice.ballot.echoes.insert(owner, hash);
        }
    }

    /// Steps 2 and 3.
    pub fn advance(&mut self, owner: ValidatorId, voice: &mut Voice) {
        if self.readies.has(voice.me) {
            return;
        }
        let hash = if let Some(hash) = self.echoes.reaching(voice.committee.quorum()) {
            hash
        } else if let Some(hash) = self.readies.reaching(voice.committee.faults() + 1) {
            voice.marks.push(Mark::ReadyAmplified);
            hash
        } else {
            return;
        };
        self.readies.add(voice.me, hash).expect("this is our first READY");
        voice.ballot.readies.insert(owner, hash);
    }

    /// Step 4.
    pub fn delivered(&self, quorum: usize) -> Option<Hash> {
        self.readies.reaching(quorum)
    }

    /// The hashes that some honest validator has echoed, each with all who claim to hold it.
    pub fn vouched(&self, faults: usize) -> impl Iterator<Item = (Hash, ValidatorSet)> {
        self.echoes.iter().filter(move |(_, holders)| holders.len() > faults)
    }
}
