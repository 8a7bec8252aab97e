//! Bounds what the pieces of a connection's streams can cost in the QUIC library.
//!
//! The library keeps up to 1,024 pieces of a stream that wait behind gaps, and now and then copies
//! the small ones into one new buffer. A sender can abuse that in two ways:
//!
//! - Each piece in a packet counts as the whole packet toward the next copying. So a packet of a
//!   thousand tiny pieces has it done 200 times.
//! - One piece can keep each of those buffers alive, until the stream has been read past it.

use super::frames::{Piece, pieces_in};
use super::packets::LARGEST_PACKET;

/// A validator sends one piece of each stream in a packet, and one more for each loss that it makes good.
const MOST_IN_A_PACKET: usize = 64;
/// Each piece can bring about this much copying.
const COPIED_FOR_A_PIECE: u64 = LARGEST_PACKET as u64 * 2 / 3;
/// The most pieces whose copies one connection may keep alive. This leaves room for a stream that fills
/// its window with half-full packets.
const MOST_PIECES: u64 = (64 << 20) / COPIED_FOR_A_PIECE;

/// What one connection has been sent, of which the library may still keep copies.
#[derive(Default)]
pub struct Clutter {
    streams: [Stream; 2],
}

#[derive(Default)]
struct Stream {
    /// The end of the furthest piece.
    end: u64,
    read: u64,
    /// Where the older pieces end. They are gone once the stream has been read so far.
    mark: u64,
    older_pieces: u64,
    newer_pieces: u64,
}

impl Clutter {
    /// Counts a packet's pieces. Returns false if its connection must end.
    pub fn admits(&mut self, payload: &[u8]) -> bool {
        let Some(pieces) = pieces_in(payload, MOST_IN_A_PACKET) else {
            return false;
        };
        for Piece { stream, end } in pieces {
            if let Some(id) = stream {
                let stream = &mut self.streams[usize::from(id > 0)];
                stream.newer_pieces += 1;
                stream.end = stream.end.max(end);
            }
        }
        let counts = self
            .streams
            .iter()
            .map(|it| it.older_pieces + it.newer_pieces);
        counts.sum::<u64>() <= MOST_PIECES
    }

    /// Notes that more of a channel's stream has been read.
    pub fn on_read(&mut self, channel: usize, bytes: usize) {
        let stream = &mut self.streams[channel];
        stream.read += bytes as u64;
        if stream.read >= stream.mark {
            stream.mark = stream.end;
            stream.older_pieces = std::mem::take(&mut stream.newer_pieces);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::quic::STREAM_WINDOW;
    use super::*;

    /// The frame with the piece at this place, in a stream whose pieces have one length.
    fn frame(place: u64, length: u64) -> Vec<u8> {
        let [start, size] = [place * length, length].map(|it| (it | 3 << 62).to_be_bytes());
        [&[0x0e, 0][..], &start, &size, &vec![0; length as usize]].concat()
    }

    #[test]
    fn a_packet_of_crumbs_is_refused() {
        assert!(Clutter::default().admits(&frame(50, 1).repeat(MOST_IN_A_PACKET)));
        assert!(!Clutter::default().admits(&frame(50, 1).repeat(MOST_IN_A_PACKET + 1)));
    }

    #[test]
    fn pieces_cannot_pile_up_behind_one_gap_or_many_although_a_little_is_read() {
        for stride in [1, 2] {
            let mut clutter = Clutter::default();
            let refused = (0..20_000).position(|place| {
                clutter.on_read(0, 1);
                !clutter.admits(&frame(1000 + stride * place, 100))
            });
            assert_eq!(refused, Some(MOST_PIECES as usize));
        }
    }

    #[test]
    fn a_sender_that_keeps_a_slow_readers_window_full_is_admitted() {
        for (length, lost_one_in) in [
            (600, 2),
            (600, 20),
            (1200, 3),
            (600, u64::MAX),
            (1200, u64::MAX),
            (6400, u64::MAX),
        ] {
            let (mut clutter, window) = (Clutter::default(), u64::from(STREAM_WINDOW) / length);
            let is_lost = |place: u64| (place + 1).is_multiple_of(lost_one_in);
            for place in 0..5 * window {
                assert!(is_lost(place) || clutter.admits(&frame(place, length)));
                if let Some(old) = place.checked_sub(window) {
                    assert!(!is_lost(old) || clutter.admits(&frame(old, length)));
                    clutter.on_read(0, length as usize);
                }
            }
        }
    }
}
