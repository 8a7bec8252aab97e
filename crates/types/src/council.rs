//! The council: the settings that only a quorum of the validators can change, and the rules that a
//! new council must keep. `docs/committee.md` describes how it is changed.

use std::collections::BTreeSet;

use crate::registrar::optional;
use crate::{Committee, GenesisError, Limits, Member, Registrar, Registry, data};

data! {
    /// The validators, their coin, the limits, the registrar and the protocol's version.
    #[serde(deny_unknown_fields)]
    pub struct Council {
        /// The validators, in ascending order of key.
        pub validators: Vec<Member>,
        /// Where to find the validators that have joined since the genesis, and any that have
        /// moved.
        pub contacts: Vec<Contact>,
        /// The public key of the validators' common coin: the polynomial that the key ceremony
        /// made.
        #[serde(with = "crate::genesis::hex_vec")]
        #[schema(value_type = String)]
        pub coin: Vec<u8>,
        /// The limits that bound a validator's work and memory.
        pub limits: Limits,
        /// Who may amend the registry, if anyone may.
        #[borsh(serialize_with = "optional::write", deserialize_with = "optional::read")]
        pub registrar: Option<Registrar>,
        /// The version of the protocol that the validators speak. A network starts with 1.
        pub version: u32,
    }

    /// One validator's addresses. A wrong address costs only time, because a validator must prove
    /// that it holds its key.
    #[serde(deny_unknown_fields)]
    pub struct Contact {
        /// The validator's name.
        pub name: String,
        /// The `host:port` at which other validators connect to it.
        pub peer: String,
        /// The base URL of its API.
        pub api: String,
    }
}

impl Member {
    /// Whether a new validator may have this name. Few characters are allowed, because names are used as
    /// file names, TOML keys and metric labels.
    pub fn is_name(name: &str) -> bool {
        let is_plain = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-');
        (1..=32).contains(&name.len()) && name.bytes().all(is_plain)
    }

    /// Checks a new validator's name. The error is a sentence that says what is wrong.
    pub fn check_name(&self) -> Result<(), String> {
        let rule = "use 1 to 32 lower-case letters, digits and hyphens, and no control character";
        let why = || format!("{:?} cannot be a validator's name: {rule}", self.name);
        Self::is_name(&self.name).then_some(()).ok_or_else(why)
    }

    /// Its name, for a terminal. A network that already runs may have a name with any characters.
    pub fn shown_name(&self) -> String {
        self.name.escape_debug().to_string()
    }
}

impl Council {
    /// The largest encoding that a council may have. It is bounded because a council is carried in
    /// digests and in a batch's header.
    pub const MOST_BYTES: usize = 32 << 10;

    /// The validator with this name.
    pub fn member(&self, name: &str) -> Option<&Member> {
        self.validators.iter().find(|member| member.name == name)
    }

    /// Where to find the validator with this name, if the council says.
    pub fn contact(&self, name: &str) -> Option<&Contact> {
        self.contacts.iter().find(|contact| contact.name == name)
    }

    /// The validators of this council that are not in another.
    pub fn missing_from<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = &'a Member> {
        self.validators
            .iter()
            .filter(|member| !other.validators.contains(member))
    }

    /// Checks the rules that apply to every council, and returns its committee's thresholds.
    pub(crate) fn check(&self) -> Result<Committee, GenesisError> {
        let size = self.validators.len();
        let committee = Committee::new(size).ok_or(GenesisError::Size(size))?;
        if !self.validators.is_sorted_by(|a, b| a.key < b.key) {
            return Err(GenesisError::Order);
        }
        // The limits must hold for the most projects that a registry can have, because the
        // registrar can add projects without asking the committee.
        self.limits
            .check(committee, Registry::MOST_PROJECTS)
            .map_err(GenesisError::Limit)?;
        self.registrar.iter().try_for_each(Registrar::check)?;
        let mut keys = self
            .validators
            .iter()
            .map(|member| &member.key)
            .chain(self.registrar.iter().flat_map(Registrar::keys));
        keys.find(|key| !key.is_sound())
            .map_or(Ok(committee), |key| Err(GenesisError::UnsoundKey(*key)))
    }

    /// Checks that `next` may replace this council. The error is a sentence that says why not.
    pub(crate) fn check_successor(&self, next: &Self) -> Result<Committee, String> {
        let committee = next.check().map_err(|why| why.to_string())?;
        // Operators and clients find a validator by its name, so a name must never pass to another
        // key.
        for Member { name, key } in next.missing_from(self) {
            if self
                .validators
                .iter()
                .any(|old| old.name == *name || old.key == *key)
            {
                return Err(format!(
                    "the newcomer {name} needs a new name and a new key"
                ));
            }
            if next.contact(name).is_none() {
                return Err(format!("the newcomer {name} needs an address"));
            }
        }
        let names: BTreeSet<_> = next.validators.iter().map(|member| &member.name).collect();
        let contacts: BTreeSet<_> = next.contacts.iter().map(|contact| &contact.name).collect();
        let windows = |council: &Self| (council.limits.window, council.limits.late_window);
        let has_new_members = self.validators != next.validators;
        let rules = [
            (
                !has_new_members || names.len() == next.validators.len(),
                "two validators have the same name",
            ),
            (
                contacts.len() == next.contacts.len() && contacts.is_subset(&names),
                "each address must be that of a different validator",
            ),
            (
                windows(self) == windows(next),
                "window and late_window can never change",
            ),
            (
                self.limits.compute_ms == next.limits.compute_ms,
                "compute_ms can never change, since clients that had not heard would vote in other epochs",
            ),
            (
                next.version >= self.version,
                "the protocol's version cannot go back",
            ),
            (
                !has_new_members || next.coin != self.coin,
                "a new committee needs a new coin: hold a ceremony",
            ),
            (
                crate::encode(next).len() <= Self::MOST_BYTES,
                "the council takes more than 32 KiB",
            ),
        ];
        rules
            .iter()
            .find(|(holds, _)| !holds)
            .map_or(Ok(committee), |(_, rule)| Err((*rule).into()))
    }
}
