//! Holds a batch back until the log has the amendments that it applies.
//!
//! A rescue goes on from the log's last batch, and no validator can vote without the registry that the
//! batch names. But a log that is being refilled must not stop for good at an amendment that nobody has
//! any more, so the wait for each one ends.

use std::collections::BTreeMap;
use std::time::Instant;

use tidemark_types::{AmendmentKind, AmendmentLog, Editions, Hash, MissingAmendments};

use crate::timers::WAIT_FOR_AMENDMENT;

pub struct Awaited {
    founding: Editions,
    /// The same, with the registry of the last verified batch that was offered.
    named: Editions,
    /// When a batch was first held back for each amendment.
    since: BTreeMap<Hash, Instant>,
}

impl Awaited {
    pub fn new(founding: Editions) -> Self {
        Self {
            founding,
            named: founding,
            since: BTreeMap::new(),
        }
    }

    /// Whether a verified batch that names these editions must wait.
    pub fn holds_back(&mut self, named: Editions, held: &AmendmentLog, now: Instant) -> bool {
        self.named = self.founding.with(AmendmentKind::Registry, named.registry);
        self.missing(held)
            .is_some_and(|it| now < *self.since.entry(it.last).or_insert(now) + WAIT_FOR_AMENDMENT)
    }

    /// What the last such batch lacks.
    pub fn missing(&self, held: &AmendmentLog) -> Option<MissingAmendments> {
        held.path(self.founding, self.named).err()
    }
}

#[cfg(test)]
mod tests {
    use tidemark_types::Edition;

    use super::*;

    #[test]
    fn an_amendment_that_nobody_gives_does_not_stop_the_log_for_good() {
        let edition = |number| Edition {
            number,
            hash: Hash::ZERO,
        };
        let [founding, named] = [0, 1].map(|it| Editions {
            committee: edition(0),
            registry: edition(it),
        });
        let (mut awaited, held) = (Awaited::new(founding), AmendmentLog::default());
        let start = Instant::now();
        let waits = [0, 1, 2]
            .map(|it| awaited.holds_back(named, &held, start + WAIT_FOR_AMENDMENT / 2 * it));
        assert_eq!(waits, [true, true, false]);
    }
}
