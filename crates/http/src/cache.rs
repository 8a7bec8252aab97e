use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::Result;

/// The last few values asked for. Those who ask for one at the same time share the work of making
/// it.
pub(crate) struct Cache<K, V> {
    capacity: usize,
    slots: Mutex<VecDeque<(K, Arc<OnceCell<V>>)>>,
}

impl<K: PartialEq, V: Clone> Cache<K, V> {
    /// A cache of this many values.
    pub fn new(capacity: usize) -> Self {
        Self {
            capacity,
            slots: Mutex::default(),
        }
    }

    /// The value for a key, made by `make` unless it is kept. A failure is not kept.
    pub async fn get(&self, key: K, make: impl Future<Output = Result<V>>) -> Result<V> {
        self.slot(key).get_or_try_init(|| make).await.cloned()
    }

    fn slot(&self, key: K) -> Arc<OnceCell<V>> {
        let mut slots = self.slots.lock();
        let place = slots.iter().position(|(kept, _)| *kept == key);
        let slot = place
            .and_then(|at| slots.remove(at))
            .map(|(_, slot)| slot)
            .unwrap_or_default();
        slots.push_front((key, Arc::clone(&slot)));
        slots.truncate(self.capacity);
        slot
    }
}
