//! Every timer of the failover, and how they depend on each other.

use std::time::Duration;

/// The longest round trip between two regions.
const ACROSS_THE_WORLD_MS: u64 = 330;

/// How long a receipt may take in a healthy mesh. A validator that takes longer is *overdue*, and
/// one that has not even given a sign of life by then is *silent*. It is asked for one half way.
pub(crate) const PROMPT: Duration = Duration::from_millis(700);
/// How long the second validator has to itself, before the rest of f + 1 are asked.
pub(crate) const SECOND_HEDGE: Duration = Duration::from_millis(600);
/// How long a validator that is alive is given to do its work: before another is asked, before the
/// cutoff, and before its request is cancelled because another has answered.
pub(crate) const GRACE: Duration = Duration::from_secs(2);
/// How long a validator that has failed is left alone, and about how long a new client runs before
/// it measures its distances.
pub(crate) const REST: Duration = Duration::from_secs(30);
/// About how long measured distances are kept.
pub(crate) const SURVEY_LIFE: Duration = Duration::from_hours(1);

const fn ms(time: Duration) -> u64 {
    time.as_millis() as u64
}

const _: () = {
    // A receipt takes a round trip to its validator, and one from there to a quorum. So a healthy
    // validator nearby is never asked for a sign of life, and the farthest one's sign is in time.
    assert!(ACROSS_THE_WORLD_MS < ms(PROMPT) / 2);
    assert!(ACROSS_THE_WORLD_MS < ms(SECOND_HEDGE) && ms(SECOND_HEDGE) <= ms(PROMPT));
    // Up to f silent validators cost no more time than one that is alive may take.
    assert!(ms(PROMPT) + ms(SECOND_HEDGE) + ms(PROMPT) <= ms(GRACE));
    assert!(ms(GRACE) < ms(REST) && ms(REST) < ms(SURVEY_LIFE));
};
