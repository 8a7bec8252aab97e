# A roll call heard of only the first of a run of signed gaps

**Status:** fixed.  **Found by:** a review.

**How it showed.** Only by reading, and in the test below. After an outage, an emptied anchor log could say `ready`, and deny gaps that it had anchored.

**Cause.** A validator that may have signed its next batch counted that one batch. But it signs all the gaps before the first open epoch at once.

**Fix.** It counts them all.

**Test.** `and_of_a_whole_run_of_gaps_since_those_are_signed_at_once`, in `crates/node/src/api/tests/readiness.rs`.
