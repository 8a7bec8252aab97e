//! What a key folder's file of batches is made of, and the index of where each item is.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tidemark_protocol::Recipe;
use tidemark_store::frame;
use tidemark_types::api::Offer;
use tidemark_types::{AmendmentKind, Epoch, Hash, SignedAmendment, encode};

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Item {
    Batch(Box<Offer>),
    /// An amendment, and the epoch of the first batch here that names it.
    Amendment(Epoch, Arc<SignedAmendment>),
    Recipe(Recipe),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Batch,
    Amendment,
    Recipe,
}

/// An item's kind, its epoch, and the hash of its header, amendment or recipe.
pub type Name = (Kind, Epoch, Hash);

impl Item {
    /// How many of an item's first bytes [`may_begin_with`](Self::may_begin_with) needs.
    pub const HEAD: usize = 9;

    /// Every item begins with its kind and its epoch, and no network lives for 2⁴⁰ epochs.
    pub fn may_begin_with(head: &[u8]) -> bool {
        matches!(head, [0..=2, _, _, _, _, _, 0, 0, 0, ..])
    }

    fn name(&self) -> Name {
        match self {
            Self::Batch(it) => (Kind::Batch, it.batch.header.epoch, it.batch.header.hash()),
            Self::Amendment(epoch, it) => (Kind::Amendment, *epoch, it.amendment.hash()),
            Self::Recipe(it) => (Kind::Recipe, it.epoch, Hash::of(&encode(it))),
        }
    }
}

#[derive(Default)]
pub struct Index {
    /// Where each item's frame is.
    pub places: BTreeMap<Name, Range<u64>>,
    /// Where the next frame goes.
    pub end: u64,
    /// For the hash of each batch here, the hash of the one before it.
    pub previous: BTreeMap<Hash, Hash>,
    /// The hashes of the amendments here.
    amendments: BTreeSet<Hash>,
    /// The amendments that a batch here names, and that are not here.
    pub awaited: BTreeMap<Hash, Epoch>,
}

impl Index {
    pub fn note(&mut self, item: &Item, place: Range<u64>) {
        let name @ (_, epoch, hash) = item.name();
        match item {
            Item::Batch(offer) => {
                self.previous.insert(hash, offer.batch.header.previous);
                let terms = offer.batch.header.schedule.open.last().into_iter();
                let named = terms.flat_map(|it| AmendmentKind::ALL.map(|of| it.editions.of(of)));
                for edition in named.filter(|it| !self.amendments.contains(&it.hash)) {
                    self.awaited.entry(edition.hash).or_insert(epoch);
                }
            }
            Item::Amendment(..) => {
                self.awaited.remove(&hash);
                self.amendments.insert(hash);
            }
            Item::Recipe(_) => {}
        }
        self.end = place.end;
        self.places.insert(name, place);
    }

    /// Frames an item after `bytes`, unless the file has it. Returns false if the file would outgrow `room`.
    pub fn add(&mut self, item: &Item, bytes: &mut Vec<u8>, room: u64) -> bool {
        if self.places.contains_key(&item.name()) {
            return true;
        }
        let payload = encode(item);
        let place = self.end..self.end + (frame::HEADER + payload.len()) as u64;
        let fits = place.end <= room;
        if fits {
            frame::write(bytes, place.start, &[&payload]);
            self.note(item, place);
        }
        fits
    }
}
