# An observer that was cut off denied anchored batches

**Status:** fixed.  **Found by:** a review.

**How it showed.** It went on `observing` for over an epoch after it last heard anyone. If it heard only validators that were cut
off themselves, it did so for ever.

**Cause.** A server's news counted for an epoch and 1.5 s, and that of a validator without a quorum counted like any other.

**Fix.** Once its next batch is 1.5 s overdue, an observer must have heard f + 1 validators in the last 3 s, and it may
lack a batch that it knows of for only a second. A
validator that will not name its latest batch does not count.

**Cost.** While a batch is due, an observer asks every validator for news every 1.5 s. With neither a
quorum nor a log it says `behind`.

**Test.** `one_that_is_cut_off_stops_being_current_soon_after_its_next_batch_is_due`, in `crates/protocol/src/follower/tests.rs`,
and `an_observer_that_hears_only_validators_that_may_be_behind_says_so_too`, in `crates/tidemark/tests/disks/outage.rs`.
