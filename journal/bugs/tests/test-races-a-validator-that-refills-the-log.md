# A test of rescues raced a validator that was refilling the anchor log

**Status:** fixed.  **Found by:** CI.

**How it showed.** Once, `rescue sign` was refused with "the anchor log has taken rescue 1 already", where the test expected
"proves that rescue 1 has happened".

**Cause.** The test puts the log back from a backup of before a rescue, and leaves one validator running as the proof of that rescue.
But a running validator also gives the log each rescue that it lacks, within a few seconds.
So the test passed only if the signers' six commands ended first. Both refusals are right.

**Fix.** The validator is restarted with a wrong URL for the log, so only its proof can stop the signers. The test also checks that the
log still lacks the rescue at the end. With a pause of 5 s put in before the signing, the old test failed as it had in CI, and the new one passed.

**Cost.** None. The programs are unchanged.

**Test.** `nor_for_one_that_a_running_validator_proves_to_have_happened`, in `crates/tidemark/tests/disks/rewinds.rs`.
