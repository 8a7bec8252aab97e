//! Checks the link to a last batch that is damaged, and whose hash is lost too.
//!
//! The next batch names that hash, but may be of a rival history. So the log holds it off, and asks for
//! copies of the damaged batches, last first. It keeps them in memory until they reach a sound batch.

use tidemark_types::api::Offer;
use tidemark_types::{BatchHeader, Epoch, Hash};

#[derive(Default)]
pub struct Bridge {
    /// The epoch and the hash of the last batch, according to the one that was offered after it.
    tip: Option<(Epoch, Hash)>,
    /// The copies that lead back from there.
    copies: Vec<Offer>,
}

impl Bridge {
    /// Starts from a verified header, unless it has done so already.
    pub fn begin(&mut self, next: &BatchHeader) {
        if self.tip != predecessor(next) {
            (self.tip, self.copies) = (predecessor(next), Vec::new());
        }
    }

    /// The epoch and the hash of the copy that must come next.
    pub fn wanted(&self) -> Option<(Epoch, Hash)> {
        (self.copies.last()).map_or(self.tip, |it| predecessor(&it.batch.header))
    }

    /// Keeps the copy that was wanted.
    pub fn lengthen(&mut self, copy: &Offer) {
        self.copies.push(copy.clone());
    }

    pub fn has(&self, header: &BatchHeader) -> bool {
        self.copies.iter().any(|it| it.batch.header == *header)
    }

    /// Empties the bridge, and returns its copies, oldest first.
    pub fn take(&mut self) -> impl Iterator<Item = Offer> + use<> {
        std::mem::take(self).copies.into_iter().rev()
    }
}

fn predecessor(header: &BatchHeader) -> Option<(Epoch, Hash)> {
    Some((Epoch(header.epoch.0.checked_sub(1)?), header.previous))
}
