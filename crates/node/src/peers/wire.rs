//! The encoding of messages on a link. Both ends of a channel remember a little of what has been
//! sent, so that it need not be sent again. They start afresh with each connection.
//!
//! A channel carries frames. Each has a little-endian `u32` length, one byte for its kind, and then
//! a body of that length:
//!
//! | kind | holds |
//! |---|---|
//! | [`POSITION`] | the sender's position, for every message until the next such frame |
//! | [`PLAIN`] | one message in its usual (Borsh) encoding |
//! | [`PACKED`] | one message with its submissions shortened |
//!
//! A packed message is a series of pieces. Each piece has a length and that many bytes of the usual
//! encoding, and then a count and that many short submissions. A short submission leaves out its
//! epoch if that is the same as the previous submission's, and its hash if that is the last one
//! sent for its project. It takes about 72 bytes instead of 112. Numbers are LEB128.
//!
//! Unpacking gives back the usual encoding exactly. So this module knows nothing of a message's
//! other fields, and checks nothing that the message's own decoder will check.

use borsh::{BorshDeserialize, BorshSerialize};
use tidemark_protocol::{Message, SignedPosition};
use tidemark_types::{Claim, Epoch, Hash, ProjectId, Submission, SubmitterId, decode, encode};

use super::MAX_PACKET;

/// The bytes in a frame's header: the length and the kind.
pub const HEAD: usize = 5;
pub const POSITION: u8 = 0;
pub const PLAIN: u8 = 1;
pub const PACKED: u8 = 2;

/// The size of a submission in the usual encoding.
pub const SUBMISSION: usize = 112;
/// How many projects' last hashes are remembered, which takes a megabyte at most. Projects with
/// higher numbers share these slots.
const PROJECTS: usize = 1 << 15;
/// Flags in the low bits of a short submission's project number. They say whether its epoch and its
/// hash are included.
const HAS_EPOCH: u64 = 1;
const HAS_HASH: u64 = 2;
const FLAG_BITS: u32 = 2;

/// The state that the two ends of a channel keep in step.
#[derive(Default)]
struct CodecState {
    position: Option<SignedPosition>,
    epoch: Epoch,
    hashes: Vec<Hash>,
}

impl CodecState {
    fn hash_of(&mut self, project: ProjectId) -> &mut Hash {
        let place = project.0 as usize % PROJECTS;
        if place >= self.hashes.len() {
            self.hashes
                .resize((place + 1).next_power_of_two(), Hash::ZERO);
        }
        &mut self.hashes[place]
    }
}

/// The sending end of one channel, for one connection.
#[derive(Default)]
pub struct Encoder(CodecState);

impl Encoder {
    /// Appends the frames for one message to `out`.
    pub fn push(
        &mut self,
        position: &Option<SignedPosition>,
        message: &Message,
        out: &mut Vec<u8>,
    ) {
        if self.0.position != *position {
            self.0.position = *position;
            frame(POSITION, out, |out| put(position, out));
        }
        if message.parcels().is_empty() {
            frame(PLAIN, out, |out| put(message, out));
        } else {
            frame(PACKED, out, |out| self.pack(message, out));
        }
    }

    fn pack(&mut self, message: &Message, out: &mut Vec<u8>) {
        let usual = encode(message);
        let mut rest = &usual[..];
        for parcel in message.parcels() {
            let run = encode(&parcel.submissions);
            let run = &run[size_of::<u32>()..];
            let start = (0..=rest.len()).find(|&start| rest[start..].starts_with(run));
            let start =
                start.expect("a message's encoding holds its parcels' submissions in order");
            self.piece(&rest[..start], &parcel.submissions, out);
            rest = &rest[start + run.len()..];
        }
        self.piece(rest, &[], out);
    }

    fn piece(&mut self, bytes: &[u8], submissions: &[Submission], out: &mut Vec<u8>) {
        put_number(bytes.len() as u64, out);
        out.extend(bytes);
        put_number(submissions.len() as u64, out);
        for Submission { claim, signature } in submissions {
            let has_epoch = std::mem::replace(&mut self.0.epoch, claim.epoch) != claim.epoch;
            let has_hash =
                std::mem::replace(self.0.hash_of(claim.project), claim.hash) != claim.hash;
            let flags = (u64::from(has_epoch) * HAS_EPOCH) | (u64::from(has_hash) * HAS_HASH);
            put_number((u64::from(claim.project.0) << FLAG_BITS) | flags, out);
            put_number(claim.submitter.0.into(), out);
            if has_epoch {
                put_number(claim.epoch.0, out);
            }
            if has_hash {
                put(&claim.hash, out);
            }
            put(signature, out);
        }
    }
}

/// The error for a frame that no [`Encoder`] would have written.
#[derive(Debug, PartialEq)]
pub struct Malformed;

/// The receiving end of one channel, for one connection.
#[derive(Default)]
pub struct Decoder(CodecState);

impl Decoder {
    /// The position that goes with the latest message.
    pub fn position(&self) -> Option<SignedPosition> {
        self.0.position
    }

    /// Takes in a [`POSITION`] frame.
    pub fn set_position(&mut self, body: &[u8]) -> Result<(), Malformed> {
        self.0.position = decode(body).map_err(|_| Malformed)?;
        Ok(())
    }

    /// Expands a [`PACKED`] frame into its message's usual encoding. Whatever counts the frame
    /// claims, the result is less than twice as long as the frame, and no longer than
    /// [`MAX_PACKET`].
    pub fn unpack(&mut self, mut body: &[u8]) -> Result<Vec<u8>, Malformed> {
        let mut usual = Vec::with_capacity(MAX_PACKET.min(2 * body.len()));
        while !body.is_empty() {
            let length: usize = take_number(&mut body)?;
            usual.extend(body.split_off(..length).ok_or(Malformed)?);
            let count: usize = take_number(&mut body)?;
            if count.saturating_mul(SUBMISSION).saturating_add(usual.len()) > MAX_PACKET {
                return Err(Malformed);
            }
            for _ in 0..count {
                put(&self.submission(&mut body)?, &mut usual);
            }
        }
        Ok(usual)
    }

    fn submission(&mut self, body: &mut &[u8]) -> Result<Submission, Malformed> {
        let first: u64 = take_number(body)?;
        let project = ProjectId((first >> FLAG_BITS).try_into().map_err(|_| Malformed)?);
        let submitter = SubmitterId(take_number(body)?);
        if first & HAS_EPOCH != 0 {
            self.0.epoch = Epoch(take_number(body)?);
        }
        if first & HAS_HASH != 0 {
            *self.0.hash_of(project) = take(body)?;
        }
        let (epoch, hash) = (self.0.epoch, *self.0.hash_of(project));
        Ok(Submission {
            claim: Claim {
                project,
                epoch,
                submitter,
                hash,
            },
            signature: take(body)?,
        })
    }
}

/// Appends a frame whose body `write` appends.
fn frame(kind: u8, out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
    let start = out.len();
    out.extend([0, 0, 0, 0, kind]);
    write(out);
    let length = u32::try_from(out.len() - start - HEAD).expect("no batch comes near 4 GiB");
    out[start..][..size_of::<u32>()].copy_from_slice(&length.to_le_bytes());
}

fn put(value: &impl BorshSerialize, out: &mut Vec<u8>) {
    value.serialize(out).expect("writing to memory cannot fail");
}

fn put_number(number: u64, out: &mut Vec<u8>) {
    leb128::write::unsigned(out, number).expect("writing to memory cannot fail");
}

fn take<T: BorshDeserialize>(body: &mut &[u8]) -> Result<T, Malformed> {
    T::deserialize(body).map_err(|_| Malformed)
}

fn take_number<T: TryFrom<u64>>(body: &mut &[u8]) -> Result<T, Malformed> {
    let number = leb128::read::unsigned(body).map_err(|_| Malformed)?;
    number.try_into().map_err(|_| Malformed)
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};
    use tidemark_protocol::Position;
    use tidemark_types::Signature;

    use super::super::tests::parcel;
    use super::*;

    fn submission(project: u32, epoch: u64, submitter: u32, hash: Hash) -> Submission {
        let (project, submitter) = (ProjectId(project), SubmitterId(submitter));
        let claim = Claim {
            project,
            epoch: Epoch(epoch),
            submitter,
            hash,
        };
        Submission {
            claim,
            signature: Signature([submitter.0 as u8; 64]),
        }
    }

    /// Sends messages through one channel, checks that each arrives unchanged, and counts the
    /// bytes.
    fn cross(messages: impl IntoIterator<Item = Message>) -> usize {
        let (mut encoder, mut decoder) = (Encoder::default(), Decoder::default());
        let cross = |message| {
            let mut frame = Vec::new();
            encoder.push(&None, &message, &mut frame);
            assert_eq!(decoder.unpack(&frame[HEAD..]), Ok(encode(&message)));
            frame.len()
        };
        messages.into_iter().map(cross).sum()
    }

    #[test]
    fn a_busy_lanes_submissions_take_under_73_bytes_each() {
        let mut random = StdRng::seed_from_u64(1);
        let hashes: Vec<_> = (0..2000).map(|_| Hash(random.random())).collect();
        let mut draw = |_| {
            let project = random.random_range(0..hashes.len());
            submission(
                project as u32,
                1_000_000,
                random.random_range(0..40_000),
                hashes[project],
            )
        };
        let epoch: Vec<_> = (0..30_000).map(&mut draw).collect();
        assert_eq!(encode(&epoch[0]).len(), SUBMISSION);
        let headers = cross(epoch.chunks(100).map(|_| parcel(Vec::new())));
        let bytes = cross(epoch.chunks(100).map(|chunk| parcel(chunk.to_vec())));
        assert!(bytes - headers < 73 * epoch.len());
    }

    #[test]
    fn extreme_numbers_and_projects_that_share_a_place_cross_unchanged() {
        let odd = vec![
            submission(0, 0, 0, Hash::ZERO),
            submission(u32::MAX, u64::MAX, u32::MAX, Hash([1; 32])),
            submission(7, 3, 1, Hash([2; 32])),
            submission(7 + PROJECTS as u32, 2, 1, Hash([3; 32])),
            submission(7, 3, 1, Hash([2; 32])),
        ];
        cross([parcel(odd.clone()), parcel(Vec::new()), parcel(odd)]);
    }

    #[test]
    fn a_position_is_sent_only_when_it_changes() {
        let position = Position {
            incarnation: 1,
            step: 2,
        };
        let signed = Some(SignedPosition {
            position,
            signature: Signature([1; 64]),
        });
        let mut encoder = Encoder::default();
        let mut first_kind = |position| {
            let mut frames = Vec::new();
            encoder.push(&position, &Message::Recall(1), &mut frames);
            frames[HEAD - 1]
        };
        assert_eq!(
            [signed, signed, None].map(&mut first_kind),
            [POSITION, PLAIN, POSITION]
        );
    }

    #[test]
    fn a_frame_may_not_claim_more_than_it_holds_or_unpack_beyond_the_limit() {
        let piece = |length: u64, count: usize, zeros| {
            let mut body = Vec::new();
            put_number(length, &mut body);
            put_number(count as u64, &mut body);
            body.resize(body.len() + zeros, 0);
            Decoder::default().unpack(&body).map(|usual| usual.len())
        };
        let (most, shortest) = (MAX_PACKET / SUBMISSION, 66);
        assert_eq!(piece(0, most, most * shortest), Ok(most * SUBMISSION));
        assert_eq!(piece(0, most + 1, (most + 1) * shortest), Err(Malformed));
        assert_eq!(piece(0, 2, shortest), Err(Malformed));
        assert_eq!(piece(0, usize::MAX, 0), Err(Malformed));
        assert_eq!(piece(u64::MAX, 0, 0), Err(Malformed));
    }
}
