//! Delivers the favourite's pick one message delay early, with *endorsements*: signed ECHOs.
//!
//! Reliable broadcast needs its READY step because a quorum of plain ECHOs proves nothing to anyone
//! else: the faulty validators among them may have echoed only to us. A quorum of signed ECHOs is a
//! proof that anyone can check. So we deliver the pick as soon as we have one, and forward the
//! proof. Doing this for every pick would cost each validator n² signature checks, so it is done
//! only for the favourite's.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_types::{
    Domain, Epoch, Genesis, Hash, Quorum, SecretKey, Signature, ValidatorId, ValidatorSet,
};

use super::ballot::{Ballot, Endorsed, Endorsement, endorsed_hash};
use super::ballot_writer::BallotWriter;
use crate::Fault;

/// Collects one epoch's endorsements, the first from each sender, until a quorum name the same
/// pick.
pub(super) struct Endorsements {
    genesis: Arc<Genesis>,
    epoch: Epoch,
    key: SecretKey,
    senders: ValidatorSet,
    /// Those who have sent a bad signature. We check no more of theirs.
    forgers: ValidatorSet,
    signatures: BTreeMap<(ValidatorId, Hash), BTreeMap<ValidatorId, Signature>>,
    endorsed: Option<Endorsed>,
}

impl Endorsements {
    pub fn new(genesis: Arc<Genesis>, epoch: Epoch, key: SecretKey) -> Self {
        let (senders, forgers, signatures) = Default::default();
        Self {
            genesis,
            epoch,
            key,
            senders,
            forgers,
            signatures,
            endorsed: None,
        }
    }

    pub fn endorsed(&self) -> Option<&Endorsed> {
        self.endorsed.as_ref()
    }

    /// Signs our ECHO of the favourite's pick, unless we have done so or a quorum already has.
    pub fn endorse(&mut self, owner: ValidatorId, pick: Hash, writer: &mut BallotWriter) {
        if self.is_waiting_for(writer.me) {
            let endorsement = Endorsement::sign(&self.genesis, &self.key, self.epoch, owner, pick);
            self.count(writer.me, &endorsement);
            writer.ballot.endorsement = Some(endorsement);
        }
    }

    /// Checks and counts a ballot's own endorsement and its quorum of endorsements, if we still
    /// need them.
    pub fn hear(&mut self, from: ValidatorId, ballot: &Ballot) -> Result<(), Fault> {
        if self.forgers.contains(from) {
            return Err(Fault::BadEndorsement);
        }
        self.check(from, ballot)
            .inspect_err(|_| _ = self.forgers.insert(from))
    }

    fn check(&mut self, from: ValidatorId, ballot: &Ballot) -> Result<(), Fault> {
        if let Some(endorsed) = ballot.endorsed.as_ref().filter(|_| self.endorsed.is_none()) {
            let signed = endorsed_hash(self.epoch, endorsed.owner, endorsed.pick);
            let verdict = endorsed.quorum.verify(&self.genesis, Domain::Echo, signed);
            verdict.map_err(|_| Fault::BadEndorsement)?;
            self.endorsed = Some(endorsed.clone());
        }
        if let Some(endorsement) = ballot
            .endorsement
            .as_ref()
            .filter(|_| self.is_waiting_for(from))
        {
            let signed = endorsed_hash(self.epoch, endorsement.owner, endorsement.pick);
            let key = self
                .genesis
                .validator_key(from)
                .ok_or(Fault::BadEndorsement)?;
            if !key.verify(&self.genesis, Domain::Echo, &signed, &endorsement.signature) {
                return Err(Fault::BadEndorsement);
            }
            self.count(from, endorsement);
        }
        Ok(())
    }

    fn is_waiting_for(&self, sender: ValidatorId) -> bool {
        self.endorsed.is_none() && !self.senders.contains(sender)
    }

    fn count(
        &mut self,
        from: ValidatorId,
        &Endorsement {
            owner,
            pick,
            signature,
        }: &Endorsement,
    ) {
        self.senders.insert(from);
        let signatures = self.signatures.entry((owner, pick)).or_default();
        signatures.insert(from, signature);
        let quorum = Quorum::gather(&self.genesis, signatures);
        self.endorsed = quorum.map(|quorum| Endorsed {
            owner,
            pick,
            quorum,
        });
    }
}
