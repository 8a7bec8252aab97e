//! Writes and reads the fields of a frame's body.

use borsh::{BorshDeserialize, BorshSerialize};

/// The usual limit on a message's size. It has room for the longest answer to a pull.
pub const MAX_PACKET: usize = 8 << 20;

/// The error for a frame that no encoder would have written.
#[derive(Debug, PartialEq, thiserror::Error)]
#[error("it sent a malformed frame")]
pub struct Malformed;

impl From<Malformed> for std::io::Error {
    fn from(error: Malformed) -> Self {
        Self::other(error)
    }
}

pub(super) fn put(value: &impl BorshSerialize, out: &mut Vec<u8>) {
    value.serialize(out).expect("writing to memory cannot fail");
}

pub(super) fn put_number(number: u64, out: &mut Vec<u8>) {
    leb128::write::unsigned(out, number).expect("writing to memory cannot fail");
}

pub(super) fn take<T: BorshDeserialize>(body: &mut &[u8]) -> Result<T, Malformed> {
    T::deserialize(body).map_err(|_| Malformed)
}

pub(super) fn take_number<T: TryFrom<u64>>(body: &mut &[u8]) -> Result<T, Malformed> {
    let number = leb128::read::unsigned(body).map_err(|_| Malformed)?;
    number.try_into().map_err(|_| Malformed)
}
