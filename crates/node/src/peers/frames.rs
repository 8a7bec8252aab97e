//! Finds the pieces of data in a decrypted QUIC packet. The library's own parser is private. The
//! layouts are those of RFC 9000, section 19, and of the two extensions that the library speaks.

use quinn_proto::VarInt;
use quinn_proto::coding::Codec;

/// Some bytes of a stream, or of the handshake, and the offset at which they end.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Piece {
    pub stream: Option<u64>,
    pub end: u64,
}

/// Gives `None` if the packet is malformed, or has more than `most` pieces.
pub fn pieces_in(payload: &[u8], most: usize) -> Option<Vec<Piece>> {
    let (mut rest, mut pieces) = (Fields(payload), Vec::new());
    while !rest.0.is_empty() && pieces.len() <= most {
        match rest.number()? {
            0x06 => pieces.push(rest.piece(None, true, true)?),
            kind @ 0x08..=0x0f => {
                let stream = rest.number()?;
                pieces.push(rest.piece(Some(stream), kind & 4 != 0, kind & 2 != 0)?);
            }
            kind => rest.skip_frame(kind)?,
        }
    }
    (pieces.len() <= most).then_some(pieces)
}

struct Fields<'a>(&'a [u8]);

impl Fields<'_> {
    fn piece(&mut self, stream: Option<u64>, has_start: bool, has_length: bool) -> Option<Piece> {
        let start = if has_start { self.number()? } else { 0 };
        let end = start + self.skip_data(has_length)?;
        Some(Piece { stream, end })
    }

    fn skip_frame(&mut self, kind: u64) -> Option<()> {
        match kind {
            // PADDING, PING, HANDSHAKE_DONE and IMMEDIATE_ACK
            0x00 | 0x01 | 0x1e | 0x1f => Some(()),
            // ACK, without and with three counts for ECN
            0x02 | 0x03 => {
                self.skip_numbers(2)?;
                let ranges = self.number()?;
                self.skip_numbers(1 + 2 * ranges + 3 * (kind & 1))
            }
            // The flow control of a whole connection, and RETIRE_CONNECTION_ID
            0x10 | 0x12..=0x14 | 0x16 | 0x17 | 0x19 => self.skip_numbers(1),
            // STOP_SENDING, and the flow control of one stream
            0x05 | 0x11 | 0x15 => self.skip_numbers(2),
            // RESET_STREAM
            0x04 => self.skip_numbers(3),
            // ACK_FREQUENCY
            0xaf => self.skip_numbers(4),
            // PATH_CHALLENGE and PATH_RESPONSE
            0x1a | 0x1b => self.skip_bytes(8),
            // NEW_TOKEN and DATAGRAM
            0x07 | 0x30 | 0x31 => self.skip_data(kind != 0x30).map(drop),
            // NEW_CONNECTION_ID
            0x18 => {
                self.skip_numbers(2)?;
                self.skip_bytes(1 + u64::from(*self.0.first()?) + 16)
            }
            // CONNECTION_CLOSE, by the transport and by the application
            0x1c | 0x1d => {
                self.skip_numbers(if kind == 0x1c { 2 } else { 1 })?;
                self.skip_data(true).map(drop)
            }
            _ => None,
        }
    }

    /// Returns the data's length. Data that states none takes the rest of its packet.
    fn skip_data(&mut self, has_length: bool) -> Option<u64> {
        let length = match has_length {
            true => self.number()?,
            false => self.0.len() as u64,
        };
        self.skip_bytes(length).map(|()| length)
    }

    fn skip_bytes(&mut self, count: u64) -> Option<()> {
        self.0.split_off(..usize::try_from(count).ok()?).map(drop)
    }

    fn skip_numbers(&mut self, count: u64) -> Option<()> {
        (0..count).try_for_each(|_| self.number().map(drop))
    }

    fn number(&mut self) -> Option<u64> {
        VarInt::decode(&mut self.0).ok().map(u64::from)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CRUMB: &[u8] = &[0x0e, 4, 50, 1, 0x0e];

    fn piece(stream: Option<u64>, end: u64) -> Piece {
        Piece { stream, end }
    }

    #[test]
    fn no_other_frame_hides_a_piece_or_passes_for_one() {
        let lengths = [
            (&[0x00, 0x01, 0x1e, 0x1f][..], 0),
            (&[0x10, 0x12, 0x13, 0x14, 0x16, 0x17, 0x19], 1),
            (&[0x05, 0x11, 0x15], 2),
            (&[0x04], 3),
            (&[0xaf], 4),
            (&[0x1a, 0x1b], 8),
            (&[0x07, 0x31], 9),
            (&[0x1d], 10),
            (&[0x1c], 11),
            (&[0x02], 20),
            (&[0x03], 23),
            (&[0x18], 27),
        ];
        for (kinds, length) in lengths {
            for &kind in kinds {
                // Each field is 8, which would begin a piece that takes the rest of the packet.
                let packet = [&[0x40, kind], &*vec![8; length], CRUMB].concat();
                let expected = vec![piece(Some(4), 51)];
                assert_eq!(pieces_in(&packet, 9), Some(expected), "{kind:x}");
            }
        }
    }

    #[test]
    fn a_piece_may_omit_its_start_or_its_length() {
        let packet = [0x06, 5, 1, 0, 0x0a, 0, 2, 0, 0, 0x0c, 4, 7, 0, 0, 0];
        let expected = [(None, 6), (Some(0), 2), (Some(4), 10)];
        let expected = expected.map(|(stream, end)| piece(stream, end));
        assert_eq!(pieces_in(&packet, 3).unwrap(), expected);
    }

    #[test]
    fn a_packet_that_is_cut_short_unknown_or_in_too_many_pieces_is_refused() {
        let endless_ack = [&[0x02, 0, 0][..], &[0xff; 8], &[0; 99]].concat();
        for packet in [&CRUMB[..4], &[0x21], &endless_ack, &CRUMB.repeat(4)] {
            assert_eq!(pieces_in(packet, 3), None);
        }
    }
}
