//! A queue in which senders take turns, so that one with much waiting delays the others by one item.

use std::collections::{HashMap, VecDeque};
use std::hash::Hash;

/// What a [`Rotation`] has for each sender. It may be another rotation.
pub(crate) trait Queue: Default {
    type Item;

    fn pop(&mut self) -> Option<Self::Item>;
    fn is_empty(&self) -> bool;
}

impl<T> Queue for VecDeque<T> {
    type Item = T;

    fn pop(&mut self) -> Option<T> {
        self.pop_front()
    }

    fn is_empty(&self) -> bool {
        self.is_empty()
    }
}

pub(crate) struct Rotation<K, Q> {
    order: VecDeque<K>,
    queues: HashMap<K, Q>,
}

impl<K, Q> Default for Rotation<K, Q> {
    fn default() -> Self {
        let (order, queues) = Default::default();
        Self { order, queues }
    }
}

impl<K: Copy + Eq + Hash, Q: Queue> Rotation<K, Q> {
    /// This sender's queue, to which the caller must add an item.
    pub fn of(&mut self, sender: K) -> &mut Q {
        self.queues.entry(sender).or_insert_with(|| {
            self.order.push_back(sender);
            Q::default()
        })
    }
}

impl<K: Copy + Eq + Hash, Q: Queue> Queue for Rotation<K, Q> {
    type Item = Q::Item;

    fn pop(&mut self) -> Option<Q::Item> {
        let sender = self.order.pop_front()?;
        let mut queue = self.queues.remove(&sender)?;
        let item = queue.pop();
        if !queue.is_empty() {
            *self.of(sender) = queue;
        }
        item
    }

    fn is_empty(&self) -> bool {
        self.order.is_empty()
    }
}
