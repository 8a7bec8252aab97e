//! A proposal: everything about a new network or a new committee except its coin.

use std::collections::{BTreeMap, BTreeSet};

use borsh::BorshSerialize;
use serde::{Deserialize, Serialize};
use tidemark_types::{
    Amendment, Change, Charter, Committee, Contact, Council, Edition, Epoch, Genesis, GenesisError,
    Hash, Member, PublicKey, SecretKey, Signature, encode,
};

use crate::card::check_name;
use crate::{Error, secrets};

const TAG: &str = "tidemark/v1/enrolment";

/// What one person proposes. It is not signed: an operator agrees to it by naming its hash.
#[derive(Clone, Debug, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Proposal {
    /// Random, so that to propose the same again begins another ceremony.
    pub nonce: Hash,
    /// Until this time the ceremony waits for everyone, and afterwards only for a quorum. It is in
    /// milliseconds since the Unix epoch.
    pub wait_until_ms: u64,
    /// The anchor log's URL.
    pub anchor: String,
    /// Those of the founders, or of the newcomers, in ascending order of key.
    pub enrolments: Vec<Enrolment>,
    /// The change to a running network, unless the proposal founds one.
    pub succession: Option<Succession>,
    /// The network's genesis. If the proposal founds it, the coin is empty.
    pub charter: Charter,
}

/// A proposed change of council, and what a newcomer needs to find the running network.
#[derive(Clone, Debug, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Succession {
    /// The council in office, by the proposer's word.
    pub present: Council,
    /// That council's edition.
    pub follows: Edition,
    /// The next council. Its coin is empty if the ceremony is to make one.
    pub next: Council,
    /// The last epoch whose batch may apply the amendment.
    pub expires: Epoch,
    /// The URL of each validator in the genesis, in that order.
    pub urls: Vec<String>,
    /// The `host:port` of each validator that stays, if the next council does not give it.
    pub peers: BTreeMap<String, String>,
}

/// A new validator's name, key and addresses, signed by its operator.
#[derive(Clone, Debug, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Enrolment {
    /// Its name and addresses.
    pub contact: Contact,
    /// Its key.
    pub key: PublicKey,
    /// That key's signature on the contact.
    pub signature: Signature,
}

impl Proposal {
    /// The hash by which operators agree to it, and which every letter's signature covers.
    pub fn hash(&self) -> Hash {
        Hash::tagged("tidemark/v1/proposal", self)
    }

    /// The validators that it puts in office.
    pub fn members(&self) -> &[Member] {
        let next = self.succession.as_ref().map(|it| &it.next.validators);
        next.unwrap_or(&self.charter.validators)
    }

    /// All who may send letters: the members, and then the validators that would leave.
    pub fn senders(&self) -> impl Iterator<Item = &Member> {
        let leavers = self.succession.iter();
        let leavers = leavers.flat_map(|it| it.present.missing_from(&it.next));
        self.members().iter().chain(leavers)
    }

    /// Whether a coin must be made. A change that keeps the validators may keep their coin.
    pub fn needs_a_coin(&self) -> bool {
        let succession = self.succession.as_ref();
        succession.is_none_or(|it| it.next.coin.is_empty())
    }

    /// Checks all that can be checked without the running network.
    pub(super) fn check(&self) -> Result<(Genesis, Committee), Error> {
        let (members, mut names) = (self.members(), BTreeSet::new());
        let committee = Committee::new(members.len()).ok_or(GenesisError::Size(members.len()))?;
        let mut keys = BTreeSet::new();
        for Member { name, key } in self.senders() {
            check_name(name)?;
            if !names.insert(name) || !keys.insert(key) {
                return Err(Error::Repeated(name.clone()));
            }
        }
        let succession = self.succession.as_ref();
        // Whoever made a coin alone would know its key, and operators are shown no projects.
        let Charter {
            coin,
            described,
            assignments,
            ..
        } = &self.charter;
        let is_plain = match succession {
            Some(it) => it.next.coin.is_empty() || it.next.coin == it.present.coin,
            None => coin.is_empty() && described.is_empty() && assignments.is_empty(),
        };
        if !is_plain {
            return Err(Error::Smuggled);
        }
        // A coin is a mode, two counts, and a point for each member of a quorum.
        let coin_bytes = usize::from(self.needs_a_coin()) * (6 + 96 * committee.quorum());
        if succession.is_some_and(|it| encode(&it.next).len() + coin_bytes > Council::MOST_BYTES) {
            return Err(Error::TooLarge);
        }
        let is_new = |it: &&Member| succession.is_none_or(|s| !s.present.validators.contains(it));
        let mut enrolments = self.enrolments.iter();
        for member in members.iter().filter(is_new) {
            let is_theirs = |it: &Enrolment| {
                it.member() == *member
                    && secrets::is_signed_by(&it.key, TAG, &it.contact, &it.signature)
                    && succession.is_none_or(|s| s.next.contact(&member.name) == Some(&it.contact))
            };
            if !enrolments.next().is_some_and(is_theirs) {
                return Err(Error::Enrolment(member.name.clone()));
            }
        }
        if let Some(extra) = enrolments.next() {
            check_name(&extra.contact.name)?;
            return Err(Error::Repeated(extra.contact.name.clone()));
        }
        Ok((Genesis::new(self.charter.clone())?, committee))
    }
}

impl Succession {
    /// The amendment, with this coin.
    pub fn amendment(&self, coin: Vec<u8>) -> Amendment {
        Amendment {
            number: self.follows.number.wrapping_add(1),
            previous: self.follows.hash,
            expires: self.expires,
            change: Change::Committee(Council {
                coin,
                ..self.next.clone()
            }),
        }
    }
}

impl Enrolment {
    /// Signs a validator's name and addresses.
    pub fn new(contact: Contact, key: &SecretKey) -> Result<Self, Error> {
        check_name(&contact.name)?;
        Ok(Self {
            key: key.public(),
            signature: secrets::sign(key, TAG, &contact),
            contact,
        })
    }

    /// The validator, as a council lists it.
    pub fn member(&self) -> Member {
        Member {
            name: self.contact.name.clone(),
            key: self.key,
        }
    }
}
