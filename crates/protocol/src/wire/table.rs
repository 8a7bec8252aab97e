//! Shortens a list of submissions, whether or not they are valid, and expands it again.
//!
//! A short list is a count of submissions, and then groups of neighbours that have the same epoch.
//! A group is a count, its epoch XOR that of the group before, and then for each submission:
//!
//! | field | left out if |
//! |---|---|
//! | the project, shifted past two flags | never |
//! | the hash | it is the last one that the table saw for this project |
//! | the submitter and the signature | the submission continues a bundle |
//!
//! So a submission takes about 72 bytes alone, and 28 in a bundle of three, in place of 112.

use tidemark_types::{
    BundleView, Claim, Epoch, Hash, MAX_BUNDLE, ProjectId, Signature, Snapshot, Submission,
    Submissions, SubmitterId,
};

use super::fields::{MAX_PACKET, Malformed, put, put_number, take, take_number};
use crate::message::SUBMISSION;

/// How many times longer than its short form a list can be. Each submission takes a byte at least,
/// and each bundle a signature.
pub const MOST_EXPANSION: usize =
    (MAX_BUNDLE * SUBMISSION).div_ceil(MAX_BUNDLE + size_of::<Signature>());

/// How many projects' last hashes a table holds, which takes a megabyte at most. Projects with
/// higher numbers share these slots.
pub(super) const PROJECTS: usize = 1 << 15;

const HAS_SIGNATURE: u64 = 1;
const HAS_HASH: u64 = 2;
const FLAG_BITS: u32 = 2;

/// The last hash that was sent for each project. The receiver's table may hold more than the
/// sender's, so a sender can start a new table without saying so.
#[derive(Default)]
pub(super) struct Table {
    slots: Vec<Option<Hash>>,
    /// How many hashes it has been sent.
    received: usize,
}

impl Table {
    fn slot(&mut self, project: ProjectId) -> &mut Option<Hash> {
        let place = project.0 as usize % PROJECTS;
        if place >= self.slots.len() {
            // The rest of the capacity is not touched, so it takes no memory.
            self.slots
                .reserve_exact((place + 1).next_power_of_two() - self.slots.len());
            self.slots.resize(place + 1, None);
        }
        &mut self.slots[place]
    }

    /// Frees the table, on which nothing more will rely. One that has had few hashes for its size is
    /// kept, or a liar could make us fill a megabyte for each short frame.
    pub fn release(&mut self) {
        if self.slots.len() <= 16 * self.received {
            *self = Self::default();
        }
    }

    #[cfg(test)]
    pub fn slots(&self) -> usize {
        self.slots.len()
    }

    pub fn shorten(&mut self, submissions: &Submissions, out: &mut Vec<u8>) {
        // Most hashes are left out, and most numbers are short.
        out.reserve(68 * submissions.bundles().len() + 8 * submissions.len());
        put_number(submissions.len() as u64, out);
        let epoch_of = |bundle: &BundleView| submissions.snapshot(bundle.indexes().start).epoch.0;
        let (bundles, mut last_epoch) = (Vec::from_iter(submissions.bundles()), 0);
        for group in bundles.chunk_by(|one, next| epoch_of(one) == epoch_of(next)) {
            let count: usize = group.iter().map(|it| it.indexes().len()).sum();
            put_number(count as u64, out);
            put_number(epoch_of(&group[0]) ^ last_epoch, out);
            last_epoch = epoch_of(&group[0]);
            group.iter().for_each(|it| self.put_bundle(*it, out));
        }
    }

    fn put_bundle(&mut self, bundle: BundleView, out: &mut Vec<u8>) {
        for (index, Snapshot { project, hash, .. }) in bundle.snapshots().enumerate() {
            let (has_signature, has_hash) = (
                index == 0,
                self.slot(*project).replace(*hash) != Some(*hash),
            );
            let flags =
                (u64::from(has_signature) * HAS_SIGNATURE) | (u64::from(has_hash) * HAS_HASH);
            put_number((u64::from(project.0) << FLAG_BITS) | flags, out);
            if has_hash {
                put(hash, out);
            }
            if has_signature {
                put_number(bundle.submitter().0.into(), out);
                put(bundle.signature(), out);
            }
        }
    }

    /// Reads one short list, and appends its usual encoding to `usual`, which may not outgrow
    /// [`MAX_PACKET`].
    pub fn expand(&mut self, body: &mut &[u8], usual: &mut Vec<u8>) -> Result<(), Malformed> {
        let mut left: u32 = take_number(body)?;
        put(&left, usual);
        let bytes = SUBMISSION.saturating_mul(left as usize);
        if bytes > MOST_EXPANSION * body.len() || usual.len() + bytes > MAX_PACKET {
            return Err(Malformed);
        }
        // The spare room is for the fields that follow a pushed parcel.
        usual.reserve(bytes + SUBMISSION);
        let mut epoch = Epoch(0);
        while left > 0 {
            let count = take_number(body)?;
            left = left.checked_sub(count).ok_or(Malformed)?;
            epoch.0 ^= take_number::<u64>(body)?;
            self.expand_group(count, epoch, body, usual)?;
        }
        Ok(())
    }

    fn expand_group(
        &mut self,
        count: u32,
        epoch: Epoch,
        body: &mut &[u8],
        usual: &mut Vec<u8>,
    ) -> Result<(), Malformed> {
        let (mut submitter, mut signature) = (SubmitterId(0), Signature([0; 64]));
        let mut room_in_bundle = 0;
        for _ in 0..count {
            let first: u64 = take_number(body)?;
            let project = ProjectId((first >> FLAG_BITS).try_into().map_err(|_| Malformed)?);
            if first & HAS_HASH != 0 {
                *self.slot(project) = Some(take(body)?);
                self.received += 1;
            }
            if first & HAS_SIGNATURE != 0 {
                (submitter, signature) = (SubmitterId(take_number(body)?), take(body)?);
                room_in_bundle = MAX_BUNDLE;
            }
            room_in_bundle = room_in_bundle.checked_sub(1).ok_or(Malformed)?;
            let claim = Claim {
                project,
                epoch,
                submitter,
                hash: self.slot(project).ok_or(Malformed)?,
            };
            put(&Submission { claim, signature }, usual);
        }
        Ok(())
    }
}
