//! Writes a heartbeat as its changes from the last one on the same channel.
//!
//! A heartbeat has three numbers for each lane of each open epoch, and goes to every peer. So a
//! validator's heartbeats grow with the square of the committee, though few of their bytes change.
//!
//! The changes begin with the new length. Then come pairs of numbers: how many bytes are as they
//! were, and how many new ones follow. The rest is as it was. Bytes beyond the old end were zeros.
//! Changes may stand for no more than a short list of their length can, so empty pairs pad them.

use super::fields::{Malformed, put_number, take_number};
use super::table::MOST_EXPANSION;

/// The longest message that is sent as changes. That bounds what each end keeps.
pub(super) const LONGEST: usize = 8 << 10;
/// A new pair of numbers takes this many bytes, so a gap that is no longer is sent as it is.
const GAP: usize = 2;

/// The last message that was sent or received as changes.
#[derive(Default)]
pub(super) struct Last(Vec<u8>);

impl Last {
    /// Appends the changes that turn this into `new`, which it then becomes.
    pub fn write(&mut self, new: Vec<u8>, out: &mut Vec<u8>) {
        let least_end = out.len() + new.len().div_ceil(MOST_EXPANSION);
        put_number(new.len() as u64, out);
        self.0.resize(new.len(), 0);
        let mut changed = (0..new.len())
            .filter(|&at| self.0[at] != new[at])
            .peekable();
        let mut written = 0;
        while let Some(start) = changed.next() {
            let mut end = start + 1;
            while let Some(next) = changed.next_if(|next| *next <= end + GAP) {
                end = next + 1;
            }
            put_number((start - written) as u64, out);
            put_number((end - start) as u64, out);
            out.extend_from_slice(&new[start..end]);
            written = end;
        }
        while out.len() < least_end {
            out.extend([0, 0]);
        }
        self.0 = new;
    }

    /// Applies changes, and returns the result.
    pub fn read(&mut self, mut body: &[u8]) -> Result<&[u8], Malformed> {
        let longest = LONGEST.min(MOST_EXPANSION * body.len());
        match take_number(&mut body)? {
            length if length <= longest => self.0.resize(length, 0),
            _ => return Err(Malformed),
        }
        let mut rest = &mut self.0[..];
        while !body.is_empty() {
            let (same, count) = (take_number(&mut body)?, take_number(&mut body)?);
            rest.split_off_mut(..same).ok_or(Malformed)?;
            let old = rest.split_off_mut(..count).ok_or(Malformed)?;
            old.copy_from_slice(body.split_off(..count).ok_or(Malformed)?);
        }
        Ok(&self.0)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn every_message_arrives_whole_in_a_few_bytes_for_each_that_changed() {
        let mut random = StdRng::seed_from_u64(1);
        let (mut sender, mut receiver, mut message) = (Last::default(), Last::default(), vec![0]);
        for _ in 0..2000 {
            if random.random_bool(0.2) {
                message.resize(random.random_range(1..=LONGEST), 0);
            }
            let changes = random.random_range(0..40);
            for _ in 0..changes {
                let at = random.random_range(0..message.len()) >> random.random_range(0..8);
                message[at] = random.random();
            }
            let mut body = Vec::new();
            sender.write(message.clone(), &mut body);
            assert_eq!(receiver.read(&body), Ok(&message[..]));
            assert!(body.len() <= 2 + (4 * changes).max(message.len() / MOST_EXPANSION));
        }
    }

    #[test]
    fn a_few_bytes_cannot_stand_for_a_long_message() {
        let read = |length| Last::default().read(&[length as u8]).map(<[u8]>::len);
        assert_eq!(read(MOST_EXPANSION), Ok(MOST_EXPANSION));
        assert_eq!(read(MOST_EXPANSION + 1), Err(Malformed));
    }

    #[test]
    fn changes_that_are_too_long_or_cut_short_or_pass_the_end_are_refused() {
        let too_long = [&[0x81, 0x40][..], &[0; LONGEST]].concat();
        for body in [
            &too_long[..],
            &[],
            &[4, 1],
            &[4, 1, 2, 9],
            &[4, 3, 2, 9, 9],
            &[4, 5, 0],
        ] {
            assert_eq!(Last::default().read(body), Err(Malformed), "{body:?}");
        }
        let (mut random, mut receiver) = (StdRng::seed_from_u64(2), Last::default());
        for _ in 0..20_000 {
            let length = random.random_range(0..12);
            let noise = (0..length).map(|_| random.random::<u8>() >> random.random_range(0..8));
            _ = receiver.read(&Vec::from_iter(noise));
            assert!(receiver.0.len() <= LONGEST);
        }
    }
}
