//! Signed look-ups of the numbers that the registry gives to keys and names.
//!
//! A header commits to the registry only through the whole chain of amendments, which can take hundreds
//! of megabytes. The same number from f + 1 validators is as sure, since one of them is honest. They
//! sign it, because a client cannot always know who is behind a URL.

use crate::{Approval, Domain, Genesis, Hash, Membership, PublicKey, SecretKey, data};

data! {
    /// Asks for the numbers of at most 4,096 keys and projects in all.
    #[serde(deny_unknown_fields)]
    pub struct NumbersRequest {
        /// Fresh random bytes, so that an old reply cannot be passed off as the answer.
        pub nonce: Hash,
        /// Keys that submitters have, or once had.
        pub keys: Vec<PublicKey>,
        /// The names or numbers of projects.
        pub projects: Vec<String>,
    }

    /// One validator's answer.
    pub struct NumbersReply {
        /// The number for each key, and then for each project. It is null if the registry has none.
        pub numbers: Vec<Option<u32>>,
        /// How many amendments that registry has had.
        pub edition: u64,
        /// The validator's signature.
        pub approval: Approval,
    }
}

impl NumbersRequest {
    /// The most keys and projects in one request.
    pub const MOST: usize = 4096;

    /// How many numbers it asks for.
    pub fn count(&self) -> usize {
        self.keys.len() + self.projects.len()
    }

    /// The answer of a validator that has this membership, and knows these eras.
    pub fn answer(&self, membership: &Membership, eras: &Genesis, key: &SecretKey) -> NumbersReply {
        let (registry, edition) = (membership.registry(), membership.editions().registry.number);
        let submitters =
            (self.keys.iter()).map(|it| Some(registry.submitter_with(it)?.submitter.0));
        let projects = (self.projects.iter()).map(|it| Some(registry.find_project(it)?.project.0));
        let numbers = Vec::from_iter(submitters.chain(projects));
        let approval = Approval {
            key: key.public(),
            signature: key.sign(
                eras,
                Domain::Numbers,
                &self.hash_with(&numbers, edition, eras),
            ),
        };
        NumbersReply {
            numbers,
            edition,
            approval,
        }
    }

    /// Whether the reply's key signed it for this request. That key may be anyone's.
    pub fn is_answered_by(&self, reply: &NumbersReply, eras: &Genesis) -> bool {
        let Approval { key, signature } = &reply.approval;
        let hash = self.hash_with(&reply.numbers, reply.edition, eras);
        reply.numbers.len() == self.count() && key.verify(eras, Domain::Numbers, &hash, signature)
    }

    /// A rescue can change numbers, so signer and reader must know of the same last one.
    fn hash_with(&self, numbers: &[Option<u32>], edition: u64, eras: &Genesis) -> Hash {
        let rescue = eras.last_restart().map(|it| it.era);
        Hash::tagged(
            "tidemark/v1/numbers-hash",
            &(self, numbers, edition, rescue),
        )
    }
}
