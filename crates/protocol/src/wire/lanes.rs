//! Shortens each parcel of our own lane once, for all the peers.
//!
//! A lane's lists rely on the hashes in its earlier lists, and on nothing else. They are kept, so a
//! slow peer gets the same bytes later. A connection that has missed one of them, because it is new
//! or its peer pulled that parcel elsewhere, shortens the rest of the lane for itself. It shares
//! again from the next epoch on.

use std::sync::{Arc, Weak};

use tidemark_types::{Epoch, Height, Parcel};

use super::table::Table;
use crate::Message;

/// How many of the sender's lanes have a table at once. A slow peer is still sent the end of one
/// lane when the next begins.
pub(super) const LANE_TABLES: usize = 2;

/// The short lists of the parcels that we have pushed in our last two epochs.
#[derive(Default)]
pub struct ShortLanes([Option<ShortLane>; LANE_TABLES]);

struct ShortLane {
    epoch: Epoch,
    /// The height of the first list, which is above zero after a restart.
    first: Height,
    table: Table,
    lists: Vec<(Weak<Parcel>, Arc<[u8]>)>,
}

/// One parcel's short list, which any connection can use that has sent those before it.
pub struct SharedList {
    pub(super) place: Place,
    pub(super) bytes: Arc<[u8]>,
}

/// Says which of a lane's lists one is.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Place {
    epoch: Epoch,
    index: usize,
}

impl Place {
    pub fn table(self) -> usize {
        table_of(self.epoch)
    }

    pub fn previous(self) -> Option<Self> {
        let index = self.index.checked_sub(1)?;
        Some(Self { index, ..self })
    }
}

fn table_of(epoch: Epoch) -> usize {
    (epoch.0 % LANE_TABLES as u64) as usize
}

impl ShortLanes {
    /// The shared list for a message that pushes a parcel, unless that parcel is of an old epoch or
    /// does not continue those that were pushed before.
    pub fn list_for(&mut self, message: &Message) -> Option<SharedList> {
        let Message::Parcel(parcel, _) = message else {
            return None;
        };
        let (epoch, height) = (parcel.header().epoch, parcel.header().height);
        let slot = &mut self.0[table_of(epoch)];
        slot.take_if(|lane| lane.epoch < epoch);
        let lane = slot.get_or_insert_with(|| ShortLane {
            epoch,
            first: height,
            table: Table::default(),
            lists: Vec::new(),
        });
        if lane.epoch > epoch {
            return None;
        }
        let index = height.0.checked_sub(lane.first.0)? as usize;
        if index == lane.lists.len() {
            let mut bytes = Vec::new();
            lane.table.shorten(&parcel.submissions, &mut bytes);
            lane.lists.push((Arc::downgrade(parcel), bytes.into()));
        }
        let (shortened, bytes) = lane.lists.get(index)?;
        (shortened.as_ptr() == Arc::as_ptr(parcel)).then(|| SharedList {
            place: Place { epoch, index },
            bytes: bytes.clone(),
        })
    }
}
