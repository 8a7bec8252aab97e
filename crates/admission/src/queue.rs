//! The one queue of genuine bundles that wait for a place in a parcel.

use std::collections::VecDeque;
use std::collections::hash_map::Entry::Occupied;

use foldhash::HashMap;
use tidemark_types::{SubmitterId, ValidatorId};

/// The classes of the queue, in the order in which they are served.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// What a parcel has held before, and so may have a receipt. It needs no place in the window.
    Promised,
    /// From a request that states no wait. This class and the next take turns. In a single one, patient
    /// clients would keep the queue longer than the default wait, and so shut all the others out.
    Unstated,
    /// From a request that states how long it will wait.
    Stated,
    /// The [extra](Entry::is_extra) bundles for which there was no spare room when their turn came.
    SetAside,
}

/// A bundle in the queue.
pub struct Entry<T> {
    /// The bundle, and whatever else the caller needs.
    pub item: T,
    /// Where it waits.
    pub class: Class,
    /// Who signed it.
    pub submitter: SubmitterId,
    /// How many submissions it has.
    pub size: u32,
    /// How many bytes it takes on a link.
    pub bytes: u64,
    /// When it is refused, if it is still here.
    pub deadline: u64,
    /// The bundles that arrived in one beat have the same group.
    pub group: u64,
    /// Whether its submitter has had its first few places, so that it gets only spare room.
    pub is_extra: bool,
    /// Whether it has been seen before, here or in another lane. It then probably needs no place.
    pub is_repeat: bool,
}

/// What a lane can take now.
#[derive(Clone, Copy, Debug)]
pub struct Budget {
    /// The window's space, in submissions. The last bundle may overrun it.
    pub places: u64,
    /// The bytes of all bundles.
    pub bytes: u64,
    /// The bytes that can be packed before the lane has no room to spare for extra ones.
    pub spare_bytes: u64,
}

impl Budget {
    /// Counts a bundle that has been packed.
    pub fn spend<T>(&mut self, entry: &Entry<T>) {
        self.places = self.places.saturating_sub(entry.size.into());
        self.bytes = self.bytes.saturating_sub(entry.bytes);
        self.spare_bytes = self.spare_bytes.saturating_sub(entry.bytes);
    }
}

/// An order of all the submitters. It is the same ring for every lane, but each begins at another point.
/// If all the lanes are sent the same bundles, each thus packs another part of them first, and soon holds
/// the other lanes' copies of the rest.
#[derive(Clone, Copy)]
pub struct Ring {
    start: u32,
    /// How far apart neighbouring lanes begin.
    pub(crate) spacing: u32,
}

impl Ring {
    /// The ring of one lane among so many.
    pub fn new(lane: ValidatorId, lanes: usize) -> Self {
        let spacing = u32::MAX / lanes as u32;
        let start = spacing * u32::from(lane.0);
        Self { start, spacing }
    }

    pub(crate) fn place(self, submitter: SubmitterId) -> u32 {
        (submitter.0.wrapping_mul(0x9e37_79b9)).wrapping_sub(self.start)
    }
}

/// The bundles that wait for one epoch's lane.
pub struct Queue<T> {
    /// Indexed by class.
    lines: [VecDeque<Entry<T>>; 4],
    tally: Tally,
    /// How many more submissions have left the stated class than the unstated, while both had some.
    advantage: i64,
    advantage_before: i64,
}

/// How many submissions are queued.
#[derive(Default)]
struct Tally {
    by_class: [u64; 4],
    /// Repeats are left out, or anyone could use up a submitter's quota by replaying its bundle.
    by_submitter: HashMap<SubmitterId, u32>,
}

impl Tally {
    fn add<T>(&mut self, entry: &Entry<T>) {
        self.by_class[entry.class as usize] += u64::from(entry.size);
        if !entry.is_repeat {
            *self.by_submitter.entry(entry.submitter).or_default() += entry.size;
        }
    }

    fn remove<T>(&mut self, entry: &Entry<T>) {
        self.by_class[entry.class as usize] -= u64::from(entry.size);
        if !entry.is_repeat
            && let Occupied(mut count) = self.by_submitter.entry(entry.submitter)
        {
            *count.get_mut() -= entry.size;
            if *count.get() == 0 {
                count.remove();
            }
        }
    }
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        Self {
            lines: Default::default(),
            tally: Tally::default(),
            advantage: 0,
            advantage_before: 0,
        }
    }
}

impl Class {
    /// Every class, in order.
    pub const ALL: [Self; 4] = [Self::Promised, Self::Unstated, Self::Stated, Self::SetAside];
}

impl<T> Queue<T> {
    /// Whether nothing waits.
    pub fn is_empty(&self) -> bool {
        self.tally.by_class == [0; 4]
    }

    /// How many submissions wait.
    pub fn total(&self) -> u64 {
        self.tally.by_class.iter().sum()
    }

    /// How many submissions a class has.
    pub fn size(&self, class: Class) -> u64 {
        self.tally.by_class[class as usize]
    }

    /// How many submissions a submitter has here, apart from repeats.
    pub fn size_of(&self, submitter: SubmitterId) -> u32 {
        *self.tally.by_submitter.get(&submitter).unwrap_or(&0)
    }

    /// The bundles of a class, in order.
    pub fn iter(&self, class: Class) -> impl Iterator<Item = &Entry<T>> {
        self.lines[class as usize].iter()
    }

    /// Puts a bundle at the end of its class.
    pub fn push(&mut self, entry: Entry<T>) {
        self.tally.add(&entry);
        self.lines[entry.class as usize].push_back(entry);
    }

    /// Undoes a [`pop`](Self::pop), when the lane cannot take that bundle after all.
    pub fn put_back(&mut self, entry: Entry<T>) {
        self.advantage = self.advantage_before;
        self.tally.add(&entry);
        self.lines[entry.class as usize].push_front(entry);
    }

    /// Takes the next bundle, unless the budget has no room for it. An extra one that finds no spare room
    /// is set aside, so that it delays nobody else.
    pub fn pop(&mut self, budget: &Budget) -> Option<Entry<T>> {
        self.advantage_before = self.advantage;
        loop {
            let (class, sign) = match self.tally.by_class {
                [promised, ..] if promised > 0 => (Class::Promised, 0),
                _ if budget.places == 0 => return None,
                [_, 0, 0, _] => (Class::SetAside, 0),
                [_, _, 0, _] => (Class::Unstated, 0),
                [_, 0, _, _] => (Class::Stated, 0),
                _ if self.advantage > 0 => (Class::Unstated, -1),
                _ => (Class::Stated, 1),
            };
            let is_behind_others = class != Class::SetAside && self.size(Class::SetAside) > 0;
            let next = self.lines[class as usize].front()?;
            let must_wait = next.is_extra && (is_behind_others || next.bytes > budget.spare_bytes);
            let is_blocked = match must_wait {
                true => class == Class::SetAside,
                false => next.bytes > budget.bytes,
            };
            let entry = self.lines[class as usize].pop_front_if(|_| !is_blocked)?;
            self.tally.remove(&entry);
            if !must_wait {
                self.advantage += sign * i64::from(entry.size);
                return Some(entry);
            }
            let class = Class::SetAside;
            self.push(Entry { class, ..entry });
        }
    }

    /// Takes out every bundle.
    pub fn drain(&mut self) -> impl Iterator<Item = Entry<T>> + use<T> {
        std::mem::take(self).lines.into_iter().flatten()
    }

    /// Takes out the bundles of a class that `leaves` picks, in order.
    pub fn extract(&mut self, class: Class, leaves: impl Fn(&Entry<T>) -> bool) -> Vec<Entry<T>> {
        let line = &mut self.lines[class as usize];
        if !line.iter().any(&leaves) {
            return Vec::new();
        }
        let mut staying = Vec::from(std::mem::take(line));
        let gone = Vec::from_iter(staying.extract_if(.., |it| leaves(it)));
        *line = staying.into();
        gone.iter().for_each(|it| self.tally.remove(it));
        gone
    }

    /// Where the budget has places for more than it has bytes for, lets the [groups](Entry::group) take
    /// turns. So a vote neither waits for a flood that came before it, nor is overtaken by all that come
    /// after it. Repeats go last. Within a group, the order is that of the ring.
    pub fn take_turns(&mut self, budget: &Budget, ring: Ring) {
        let (mut bytes, mut lengths) = (0, [0; 4]);
        let is_limited = budget.bytes < u64::MAX;
        for (line, length) in self.lines.iter().zip(&mut lengths).filter(|_| is_limited) {
            let mut places = 0;
            for entry in line {
                if places >= budget.places {
                    break;
                }
                (places, bytes) = (places + u64::from(entry.size), bytes + entry.bytes);
                *length += 1;
            }
        }
        let set_aside = Class::SetAside as usize;
        lengths[set_aside] = self.lines[set_aside].len() * usize::from(budget.spare_bytes > 0);
        let unfair = (self.lines.iter_mut().zip(lengths)).skip(match bytes > budget.bytes {
            true => 0,
            false => set_aside,
        });
        for (line, length) in unfair {
            let front = &mut line.make_contiguous()[..length];
            front.sort_by_key(|it| ring.place(it.submitter));
            let mut turns = HashMap::<u64, u32>::default();
            front.sort_by_cached_key(|it| {
                let turn = turns.entry(it.group).or_default();
                *turn += it.size;
                (it.is_repeat, *turn)
            });
        }
    }
}

#[cfg(test)]
mod tests;
