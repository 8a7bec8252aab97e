//! The registrar, who may amend the registry: one key, or any k of m keys.

use std::fmt;

use crate::{GenesisError, PublicKey};

/// Whose signatures an amendment of the registry needs.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize, utoipa::ToSchema)]
#[serde(
    untagged,
    deny_unknown_fields,
    expecting = "a registrar is a key of 64 hex digits, or has `threshold` and `keys`"
)]
pub enum Registrar {
    /// One key, which signs alone.
    One(PublicKey),
    /// Several keys, of which a number must sign.
    Several {
        /// How many must sign.
        threshold: u32,
        /// From 2 to 32 keys, in ascending order.
        keys: Vec<PublicKey>,
    },
}

impl Registrar {
    /// The most keys that a registrar may have. Validators keep every signature in memory for ever.
    pub const MOST_KEYS: usize = 32;

    /// The registrar for which any `threshold` of these keys sign. Their order does not matter.
    pub fn new(threshold: u32, mut keys: Vec<PublicKey>) -> Result<Self, GenesisError> {
        keys.sort();
        let registrar = match (threshold, &keys[..]) {
            (1, &[key]) => Self::One(key),
            _ => Self::Several { threshold, keys },
        };
        registrar.check().map(|()| registrar)
    }

    /// The keys that may sign.
    pub fn keys(&self) -> &[PublicKey] {
        match self {
            Self::One(key) => std::slice::from_ref(key),
            Self::Several { keys, .. } => keys,
        }
    }

    /// How many of them must.
    pub fn threshold(&self) -> usize {
        match self {
            Self::One(_) => 1,
            Self::Several { threshold, .. } => *threshold as usize,
        }
    }

    /// Checks that its keys can meet its threshold, and that it is written in its one form.
    pub(crate) fn check(&self) -> Result<(), GenesisError> {
        let Self::Several { keys, .. } = self else {
            return Ok(());
        };
        let broken = if !(1..=keys.len()).contains(&self.threshold()) {
            "the registrar's threshold must be from 1 to the number of its keys"
        } else if !(2..=Self::MOST_KEYS).contains(&keys.len()) {
            "a registrar with a threshold has from 2 to 32 keys"
        } else if !keys.is_sorted() {
            "the registrar's keys must be listed in ascending order"
        } else if !keys.is_sorted_by(|a, b| a < b) {
            "one of the registrar's keys is listed twice"
        } else {
            return Ok(());
        };
        Err(GenesisError::Limit(broken))
    }
}

impl From<PublicKey> for Registrar {
    fn from(key: PublicKey) -> Self {
        Self::One(key)
    }
}

impl fmt::Display for Registrar {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Self::Several { threshold, keys } = self {
            write!(f, "any {threshold} of the {} keys ", keys.len())?;
        }
        let keys = Vec::from_iter(self.keys().iter().map(PublicKey::to_string));
        f.write_str(&keys.join(", "))
    }
}

/// The binary form of an optional registrar. It extends that of an optional key with a third tag,
/// so a genesis or a council with one key or none has the bytes, and the hash, of a plain `Option`.
pub(crate) mod optional {
    use std::io::{Error, ErrorKind, Read, Result, Write};

    use borsh::{BorshDeserialize, BorshSerialize};

    use super::Registrar::{self, One, Several};

    pub fn write(registrar: &Option<Registrar>, out: &mut impl Write) -> Result<()> {
        match registrar {
            None => 0u8.serialize(out),
            Some(One(key)) => (1u8, key).serialize(out),
            Some(Several { threshold, keys }) => (2u8, threshold, keys).serialize(out),
        }
    }

    pub fn read(bytes: &mut impl Read) -> Result<Option<Registrar>> {
        match u8::deserialize_reader(bytes)? {
            0 => Ok(None),
            1 => Ok(Some(One(BorshDeserialize::deserialize_reader(bytes)?))),
            2 => {
                let (threshold, keys) = BorshDeserialize::deserialize_reader(bytes)?;
                Ok(Some(Several { threshold, keys }))
            }
            _ => Err(Error::new(ErrorKind::InvalidData, "no kind of registrar")),
        }
    }
}
