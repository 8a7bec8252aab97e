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
/// The most pieces that the library leaves after copying.
const MOST_GAPS: u64 = 1024;
/// With that many gaps, each further piece brings about this much copying.
const COPIED_FOR_A_PIECE: u64 = LARGEST_PACKET as u64 * 2 / 3;
/// The most of those copies that one connection may keep alive. This leaves room for a stream that
/// fills its window with half-full packets, and loses any share of them.
const MOST_KEPT: u64 = 64 << 20;

/// What one connection has been sent, of which the library may still keep copies.
#[derive(Default)]
pub struct Clutter {
    next_packet: u64,
    streams: [Stream; 2],
}

#[derive(Default)]
struct Stream {
    /// The end of the furthest piece.
    end: u64,
    read: u64,
    /// Where the `older` pieces end. They are gone once the stream has been read so far.
    mark: u64,
    older: Count,
    newer: Count,
}

#[derive(Default)]
struct Count {
    pieces: u64,
    /// Those that may have left a gap.
    out_of_order: u64,
}

impl Clutter {
    /// Counts a packet's pieces. Returns false if no validator would have sent it.
    pub fn admits(&mut self, number: u64, payload: &[u8]) -> bool {
        let Some(pieces) = pieces_in(payload, MOST_IN_A_PACKET) else {
            return false;
        };
        // The library drops a packet whose number it has seen, which would leave a gap too.
        let is_new = number >= self.next_packet;
        self.next_packet = self.next_packet.max(number + 1);
        for Piece { stream, start, end } in pieces {
            if let Some(id) = stream {
                let stream = &mut self.streams[usize::from(id > 0)];
                stream.newer.pieces += 1;
                stream.newer.out_of_order += u64::from(!is_new || start != stream.end);
                stream.end = stream.end.max(end);
            }
        }
        self.streams.iter().map(Stream::kept).sum::<u64>() <= MOST_KEPT
    }

    /// Notes that more of a channel's stream has been read.
    pub fn on_read(&mut self, channel: usize, bytes: usize) {
        let stream = &mut self.streams[channel];
        stream.read += bytes as u64;
        if stream.read >= stream.mark {
            (stream.mark, stream.older) = (stream.end, std::mem::take(&mut stream.newer));
        }
    }
}

impl Stream {
    fn kept(&self) -> u64 {
        let gaps = (self.older.out_of_order + self.newer.out_of_order).min(MOST_GAPS);
        (self.older.pieces + self.newer.pieces) * COPIED_FOR_A_PIECE * gaps / MOST_GAPS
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
        assert!(Clutter::default().admits(0, &frame(50, 1).repeat(MOST_IN_A_PACKET)));
        assert!(!Clutter::default().admits(0, &frame(50, 1).repeat(MOST_IN_A_PACKET + 1)));
    }

    #[test]
    fn pieces_cannot_pile_up_behind_gaps_however_those_are_made_or_the_stream_is_read() {
        let skips_places: fn(u64) -> _ = |it| (it, 2 * it);
        let repeats_numbers = |it| (it / 2, it);
        let stops_skipping = |it: u64| (it, it + it.min(1024));
        for sender in [skips_places, repeats_numbers, stops_skipping] {
            let mut clutter = Clutter::default();
            let refused = (0..20_000).map(sender).position(|(number, place)| {
                clutter.on_read(0, 1);
                !clutter.admits(number, &frame(1000 + place, 100))
            });
            assert_eq!(refused, Some((MOST_KEPT / COPIED_FOR_A_PIECE) as usize));
        }
    }

    #[test]
    fn a_sender_that_fills_the_window_of_a_slow_reader_is_admitted_at_any_loss() {
        for (length, lost_one_in) in [(600, 2), (600, 20), (1200, 3), (30, 10_000)] {
            let (mut clutter, window) = (Clutter::default(), u64::from(STREAM_WINDOW) / length);
            let is_lost = |place: u64| place.is_multiple_of(lost_one_in);
            for place in 0..5 * window {
                assert!(is_lost(place) || clutter.admits(2 * place, &frame(place, length)));
                if let Some(old) = place.checked_sub(window) {
                    assert!(!is_lost(old) || clutter.admits(2 * place + 1, &frame(old, length)));
                    clutter.on_read(0, length as usize);
                }
            }
        }
    }
}
