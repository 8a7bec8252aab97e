//! A public key as one person hands it to another: a mark, and then its hex.
//!
//! An old key file is a secret as bare hex, and one such secret in sixteen is also a valid public
//! key. So only a mark can show that 64 digits are safe to publish.

use std::str::FromStr;

use crate::{ParseHexError, PublicKey};

const PUBLIC_MARK: &str = "tidemark-public-";

impl PublicKey {
    /// The key as a person should hand it in. It can be parsed wherever bare hex can.
    pub fn marked(&self) -> String {
        format!("{PUBLIC_MARK}{self}")
    }

    pub(crate) fn from_marked(text: &str) -> Option<[u8; 32]> {
        const_hex::decode_to_array(text.strip_prefix(PUBLIC_MARK)?).ok()
    }
}

/// Why a key must not be published. It never quotes the key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message is the documentation")]
pub enum NotPublic {
    #[error(
        "that key is not marked as public, and may be an old secret key file: give what `tidemark keygen --show FILE` prints. If a program computed it as a public key, put {PUBLIC_MARK} before it"
    )]
    Unmarked,
    #[error(
        "that is no public key, and may be a secret one: ask for the key that `tidemark keygen` printed"
    )]
    Impossible,
}

/// What a person has handed in as a public key, to be published.
#[derive(Clone, Copy)]
pub struct HandedKey {
    key: PublicKey,
    is_marked: bool,
}

impl HandedKey {
    /// The key, unless it may be a secret.
    pub fn checked(self) -> Result<PublicKey, NotPublic> {
        if !self.key.could_be_generated() {
            return Err(NotPublic::Impossible);
        }
        self.check_mark().map(|()| self.key)
    }

    /// The cheap half of [`checked`](Self::checked), for a caller that checks many keys at once.
    pub fn check_mark(self) -> Result<(), NotPublic> {
        self.is_marked.then_some(()).ok_or(NotPublic::Unmarked)
    }
}

impl FromStr for HandedKey {
    type Err = ParseHexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Ok(Self {
            key: text.parse()?,
            is_marked: text.starts_with(PUBLIC_MARK),
        })
    }
}

#[cfg(test)]
mod tests {
    use crate::{PublicKey, SecretKey};

    #[test]
    fn a_marked_key_is_read_wherever_a_bare_one_is() {
        let key = SecretKey::from_seed([1; 32]).public();
        assert_eq!(key.marked().parse(), Ok(key));
        assert_eq!(
            serde_json::from_value::<PublicKey>(key.marked().into()).unwrap(),
            key
        );
    }
}
