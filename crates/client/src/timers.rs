//! The client's timers, and the relations between them.

use std::time::Duration;

/// How long a receipt may take in a healthy mesh: about two round trips to a quorum across the
/// world. A validator that takes longer is *overdue*.
pub(crate) const PROMPT: Duration = Duration::from_millis(700);
/// How long after the second validator the rest of f + 1 are asked.
pub(crate) const SECOND_HEDGE: Duration = Duration::from_millis(600);
/// How long the requests to other validators may run on after one has answered. They are not
/// cancelled at once, because servers treat many cancellations as an attack, and because their
/// times show whether the whole mesh is slow.
pub(crate) const LINGER: Duration = Duration::from_secs(3);
/// The least time for which a validator that failed is left alone. That is two usual epochs.
pub(crate) const REST: Duration = Duration::from_secs(24);
/// The longest that a caller's submissions wait for company. See journal/merging.md.
pub(crate) const GATHER: Duration = Duration::from_millis(20);
pub(crate) use crate::eras::QUICK_LOOK;

const _: () = {
    // Whatever f liars do, an honest validator has given its receipt within two seconds.
    assert!(2 * PROMPT.as_millis() + SECOND_HEDGE.as_millis() <= 2_000);
    // Gathering never makes a receipt overdue by itself.
    assert!(10 * GATHER.as_millis() < PROMPT.as_millis());
    // A validator that was only slower than another is heard before its rest is over.
    assert!(PROMPT.as_millis() + SECOND_HEDGE.as_millis() < LINGER.as_millis());
    assert!(LINGER.as_millis() < REST.as_millis());
};
