//! Puts together the wanted batches that come in pieces, because they do not fit in one request.
//!
//! Only a whole batch can be verified, so each sender has an upload of its own. Room is made by
//! dropping the oldest, so a stranger cannot hold a place against others.

use std::collections::VecDeque;

use tidemark_http::{Result, malformed};
use tidemark_types::api::{Piece, Problem, RequestCode, Wanted};
use tidemark_types::{Epoch, FinalBatch, Genesis, Hash};
use tokio::time::Instant;

use crate::timers::UPLOAD_IDLE;

/// What the uploads may hold besides the largest, which its signed header bounds.
const MOST_BYTES: usize = 128 << 20;

/// The batches that are arriving in pieces.
#[derive(Default)]
pub struct Uploads {
    /// Oldest first.
    unfinished: VecDeque<Upload>,
    /// Set whenever an upload is dropped to make room.
    pub have_overflowed: bool,
}

struct Upload {
    name: Hash,
    epoch: Epoch,
    total: u64,
    bytes: Vec<u8>,
    grew_at: Instant,
}

impl Uploads {
    /// Adds a piece, and returns the batch if that was its last. The batch has yet to be verified.
    pub fn add(
        &mut self,
        piece: Piece,
        wanted: &[Wanted],
        genesis: &Genesis,
    ) -> Result<Option<Vec<u8>>> {
        let left = piece.total.saturating_sub(piece.offset);
        if !(left.min(Piece::LEAST_BYTES as u64)..=left).contains(&(piece.bytes.len() as u64)) {
            return Err(malformed("the piece is too short, or passes the end").into());
        }
        if piece.offset == 0 && self.unfinished.iter().all(|it| it.name != piece.upload) {
            let signed = FinalBatch::header_of(&piece.bytes).map_err(malformed)?;
            signed.verify(genesis).map_err(malformed)?;
            if piece.total > signed.most_bytes().min(u32::MAX as usize) as u64 {
                return Err(malformed("it is longer than its header allows").into());
            }
            self.unfinished.push_back(Upload {
                name: piece.upload,
                epoch: signed.header.epoch,
                total: piece.total,
                bytes: Vec::new(),
                grew_at: Instant::now(),
            });
        }
        let is_wanted = |epoch| wanted.iter().any(|it| (it.from..=it.to).contains(&epoch));
        self.unfinished.retain(|it| is_wanted(it.epoch));
        let is_due = |it: &Upload| {
            (it.name, it.total) == (piece.upload, piece.total)
                && piece.offset <= it.bytes.len() as u64
        };
        let advice = "No such upload is under way; begin again, if the batch is still wanted.";
        let place = self.unfinished.iter().position(is_due);
        let place = place.ok_or(Problem::new(RequestCode::OutOfOrder, advice))?;
        let upload = &mut self.unfinished[place];
        // A piece may come twice, if its answer was lost.
        if piece.offset == upload.bytes.len() as u64 {
            upload.bytes.extend(piece.bytes);
            upload.grew_at = Instant::now();
        }
        if upload.bytes.len() as u64 == upload.total {
            return Ok(self.unfinished.remove(place).map(|it| it.bytes));
        }
        while self.sizes().sum::<usize>() > MOST_BYTES + self.sizes().max().unwrap_or(0) {
            self.unfinished.pop_front();
            self.have_overflowed = true;
        }
        Ok(None)
    }

    pub(crate) fn drop_idle(&mut self) {
        self.unfinished
            .retain(|it| it.grew_at.elapsed() < UPLOAD_IDLE);
    }

    fn sizes(&self) -> impl Iterator<Item = usize> {
        self.unfinished.iter().map(|it| it.bytes.len())
    }
}
