# A validator that keeps little could not restart after a long outage of the anchor log

**Status:** fixed.  **Found by:** a review.

**How it showed.** It stopped at its start with "too many open files".

**Cause.** It may delete nothing while the log is down, its volumes are small, and each kept two files open.

**Fix.** Only the volume that is being written stays open.

**Cost.** An `open` for each read of an older volume.

**Test.** `a_validator_that_keeps_little_can_restart_after_a_long_outage_of_the_anchor_log`, in
`crates/tidemark/tests/disks/away.rs`, and `crates/store/tests/store/files.rs`.
