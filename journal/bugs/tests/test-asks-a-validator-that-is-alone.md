# A test asked a validator for its handovers after stopping all its peers

**Status:** fixed.  **Found by:** test runs in which the test's own process was paused at random, for up to a second.

**How it showed.** The set-up got status 503 from `/v1/handovers`.

**Cause.** A validator vouches for that list only for a few seconds after it last heard a quorum. The test stopped the other three, slept a second,
and only then saved the list, for the anchor log's operator to use.

**Fix.** It saves the list first.

**Cost.** None. The programs are unchanged.

**Test.** `one_validator_refills_a_wiped_anchor_log_although_no_new_batch_comes`, in `crates/tidemark/tests/disks/damage.rs`.
