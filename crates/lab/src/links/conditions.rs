//! The state of the simulated network: the delay between any two ends, and which links are cut.

use std::collections::BTreeMap;
use std::time::Duration;

use super::RoundTrips;

/// One end of a link.
#[derive(Clone, Copy, Debug)]
pub enum LinkEnd {
    /// Validator i is in region i, modulo the number of regions.
    Validator(usize),
    /// The clients in a region.
    Clients(usize),
    /// The anchor log, in the first region.
    Anchor,
}

/// The state of the network. The default is a perfect one.
#[derive(Clone, Debug, Default)]
pub struct Conditions {
    /// The distance between regions.
    pub round_trips: RoundTrips,
    /// Added to every link between two validators, each way.
    pub stretch: Duration,
    /// Added to all that these validators send, to anyone.
    pub slow: BTreeMap<usize, Duration>,
    /// Validators on different sides can't reach each other. Those on none form one more side.
    /// Clients and the anchor log reach every side.
    pub sides: Vec<Vec<usize>>,
}

impl Conditions {
    pub(super) fn delay(&self, from: LinkEnd, to: LinkEnd) -> Duration {
        let region = |place| match place {
            LinkEnd::Validator(region) | LinkEnd::Clients(region) => region,
            LinkEnd::Anchor => 0,
        };
        let mut delay = self.round_trips.one_way(region(from), region(to));
        if let LinkEnd::Validator(sender) = from {
            delay += self.slow.get(&sender).copied().unwrap_or_default();
            if let LinkEnd::Validator(_) = to {
                delay += self.stretch;
            }
        }
        delay
    }

    pub(super) fn is_cut(&self, from: LinkEnd, to: LinkEnd) -> bool {
        let (LinkEnd::Validator(from), LinkEnd::Validator(to)) = (from, to) else {
            return false;
        };
        let side = |validator| self.sides.iter().position(|side| side.contains(&validator));
        side(from) != side(to)
    }
}

#[cfg(test)]
mod tests {
    use super::LinkEnd::{Anchor, Clients, Validator};
    use super::*;

    #[test]
    fn a_slow_validator_sends_late_to_everyone_and_hears_on_time() {
        let late = Duration::from_millis(300);
        let conditions = Conditions {
            slow: [(1, late)].into(),
            ..Default::default()
        };
        for other in [Validator(0), Clients(0), Anchor] {
            assert_eq!(conditions.delay(Validator(1), other), late);
            assert_eq!(conditions.delay(other, Validator(1)), Duration::ZERO);
        }
    }

    #[test]
    fn a_partition_parts_validators_only() {
        let conditions = Conditions {
            sides: vec![vec![0, 1], vec![2]],
            ..Default::default()
        };
        let cut = |from, to| conditions.is_cut(Validator(from), Validator(to));
        assert!(cut(0, 2) && cut(2, 1) && cut(3, 0));
        assert!(!cut(0, 1) && !cut(3, 4));
        assert!(!conditions.is_cut(Clients(0), Validator(2)));
        assert!(!conditions.is_cut(Validator(2), Anchor));
    }
}
