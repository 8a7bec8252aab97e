# After a power cut, a server with nobody in reach withholds anchored batches

**Status:** open.  **Found by:** a tester on real processes.

**How it showed.** A validator lost all that it had not synced, and started with nobody in reach. It answered `recovering` for batches that it had served as anchored.
It gave them with `unconfirmed=true`, and once it heard the log. A real kernel writes files back within about 30 s, so usually only the last few batches are affected.

**Cause.** The file `anchored`, which says how far the batches are known to be in the log, is never synced.

**What was tried.** Nothing was changed. The task that writes the file also asks the log about the next batch, so a sync there would let a slow disk delay
that. A sync in a task of its own would still leave a moment in which a batch has been served and its mark is not on disk.

**Test.** `a_validator_with_nobody_in_reach_serves_what_was_anchored_before_a_power_cut`, in `crates/tidemark/tests/disks/power.rs`, is expected to fail.
