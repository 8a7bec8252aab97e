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
//! | [`PACKED`] | one message, with a short list in place of each parcel's list of submissions |
//! | [`CHANGES`] | a heartbeat, as its changes from the last one: see `changes.rs` |
//!
//! A *short list* gives a bundle's signature once, and leaves out the hashes that the receiver has
//! in a *table*: see `table.rs`. The receiver keeps three tables. Two follow the sender's own lane
//! in even and in odd epochs. They are the same at every peer, so a parcel is shortened only once:
//! see [`ShortLanes`]. Each is freed when its lane closes. The third is for what this peer alone is sent.
//!
//! A packed message begins with a byte that names its table. Then stretches of the usual encoding,
//! each after its length, alternate with short lists. Numbers are LEB128. Unpacking gives back the
//! usual encoding exactly, and checks nothing that the message's own decoder will check.
//! journal/parcel-encoding.md has the alternatives.
//!
//! The write-ahead log has short lists too: see `log.rs`.

mod changes;
mod fields;
mod lanes;
mod log;
mod table;
#[cfg(test)]
mod tests;

use tidemark_types::{ParcelHeader, decode, encode};

use self::changes::Last;
pub use self::fields::{MAX_PACKET, Malformed};
use self::fields::{put, put_number, take, take_number};
use self::lanes::{LANE_TABLES, Place};
pub use self::lanes::{SharedList, ShortLanes};
pub use self::log::{LogEncoder, read_log};
pub use self::table::MOST_EXPANSION;
use self::table::Table;
pub use crate::message::SUBMISSION;
use crate::{Message, SignedPosition};

/// The bytes in a frame's header: the length and the kind.
pub const HEAD: usize = 5;
/// The kind of frame that holds the sender's position.
pub const POSITION: u8 = 0;
/// The kind of frame that holds a message with no parcels.
pub const PLAIN: u8 = 1;
/// The kind of frame that holds a message with parcels.
pub const PACKED: u8 = 2;
/// The kind of frame that holds a heartbeat.
pub const CHANGES: u8 = 3;

/// The number of the table for what is sent to one peer alone.
const OWN_TABLE: u8 = LANE_TABLES as u8;

/// The sending end of one channel, for one connection.
#[derive(Default)]
pub struct Encoder {
    position: Option<SignedPosition>,
    /// The last shared list that was sent for each of the lanes' tables.
    sent: [Option<Place>; LANE_TABLES],
    own: Table,
    heartbeat: Last,
}

impl Encoder {
    /// Appends the frames for one message to `out`. `shared` is what [`ShortLanes::list_for`] gave
    /// for it, and must always come from the same `ShortLanes`.
    pub fn push(
        &mut self,
        position: &Option<SignedPosition>,
        message: &Message,
        shared: Option<&SharedList>,
        out: &mut Vec<u8>,
    ) {
        if self.position != *position {
            self.position = *position;
            frame(POSITION, out, |out| put(position, out));
        }
        let heartbeat = matches!(message, Message::Heartbeat(_)).then(|| encode(message));
        if let Some(usual) = heartbeat.filter(|it| it.len() <= changes::LONGEST) {
            frame(CHANGES, out, |out| self.heartbeat.write(usual, out));
        } else if message.parcels().is_empty() {
            frame(PLAIN, out, |out| put(message, out));
        } else {
            let shared = shared.filter(|list| self.advance_to(list.place));
            frame(PACKED, out, |out| self.pack(message, shared, out));
        }
    }

    /// Whether the receiver has had every list on which this one relies. If so, it counts as sent.
    fn advance_to(&mut self, place: Place) -> bool {
        let sent = &mut self.sent[place.table()];
        let can_be_read = place.previous().is_none() || place.previous() == *sent;
        if can_be_read {
            *sent = Some(place);
        }
        can_be_read
    }

    fn pack(&mut self, message: &Message, shared: Option<&SharedList>, out: &mut Vec<u8>) {
        out.push(shared.map_or(OWN_TABLE, |list| list.place.table() as u8));
        let mut usual = vec![message.kind()];
        if let Message::Pulled(pull, parcels) | Message::Covered(pull, parcels, _) = message {
            put(&(pull, parcels.len() as u32), &mut usual);
        }
        for parcel in message.parcels() {
            put(&(&parcel.signed, &parcel.shown), &mut usual);
            move_stretch(&mut usual, out);
            match shared {
                Some(list) => out.extend_from_slice(&list.bytes),
                None => self.own.shorten(&parcel.submissions, out),
            }
        }
        match message {
            Message::Parcel(_, push) => put(push, &mut usual),
            Message::Covered(.., cover) => put(cover, &mut usual),
            _ => {}
        }
        move_stretch(&mut usual, out);
    }
}

/// The receiving end of one channel, for one connection.
#[derive(Default)]
pub struct Decoder {
    position: Option<SignedPosition>,
    tables: [Table; LANE_TABLES + 1],
    heartbeat: Last,
}

impl Decoder {
    /// The position that goes with the latest message.
    pub fn position(&self) -> Option<SignedPosition> {
        self.position
    }

    /// Takes in a [`POSITION`] frame.
    pub fn set_position(&mut self, body: &[u8]) -> Result<(), Malformed> {
        self.position = decode(body).map_err(|_| Malformed)?;
        Ok(())
    }

    /// Turns a [`CHANGES`] frame into its message's usual encoding.
    pub fn apply(&mut self, body: &[u8]) -> Result<Vec<u8>, Malformed> {
        self.heartbeat.read(body).map(Vec::from)
    }

    /// Expands a [`PACKED`] frame into its message's usual encoding. Whatever counts the frame
    /// claims, the result is at most [`MOST_EXPANSION`] times as long as the frame, and no longer
    /// than [`MAX_PACKET`].
    pub fn unpack(&mut self, mut body: &[u8]) -> Result<Vec<u8>, Malformed> {
        let number: u8 = take(&mut body)?;
        let table = self.tables.get_mut(usize::from(number)).ok_or(Malformed)?;
        let mut usual = Vec::new();
        loop {
            let length: usize = take_number(&mut body)?;
            let stretch = body.split_off(..length).ok_or(Malformed)?;
            if usual.len() + length > MAX_PACKET {
                return Err(Malformed);
            }
            usual.extend_from_slice(stretch);
            if body.is_empty() {
                // The next list for a lane's table is the first of a lane, which relies on nothing.
                if number != OWN_TABLE && closes_lane(&usual) {
                    table.release();
                }
                return Ok(usual);
            }
            table.expand(&mut body, &mut usual)?;
        }
    }
}

/// Whether the usual encoding of a pushed parcel's message has the last parcel of a lane.
fn closes_lane(mut usual: &[u8]) -> bool {
    take::<(u8, ParcelHeader)>(&mut usual).is_ok_and(|(_, header)| header.closes)
}

/// Appends a frame whose body `write` appends.
fn frame(kind: u8, out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
    let start = out.len();
    out.extend([0, 0, 0, 0, kind]);
    write(out);
    let length = u32::try_from(out.len() - start - HEAD).expect("no batch comes near 4 GiB");
    out[start..][..size_of::<u32>()].copy_from_slice(&length.to_le_bytes());
}

fn move_stretch(usual: &mut Vec<u8>, out: &mut Vec<u8>) {
    put_number(usual.len() as u64, out);
    out.append(usual);
}
