# After a power cut, a server with nobody in reach withholds anchored batches

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A validator lost all that it had not synced, and started with nobody in reach. It answered `recovering` for batches that it had served as anchored.
It gave them with `unconfirmed=true`, and once it heard the log. A real kernel writes files back within about 30 s, so usually only the last few batches are affected.

**Cause.** The file `anchored`, which says how far the batches are known to be in the log, was never synced.

**A wrong guess.** We first changed nothing. We feared that a slow disk would delay the next question to the log, and thought that any sync would leave a moment in which a
batch had been served and its mark was not on disk. But a late mark costs nothing while the server hears the log, and that moment goes if the sync comes first.

**Fix.** A batch counts as anchored only once the mark is synced. That is one more sync an epoch, which no receipt or vote waits for. If it fails, the process stops.

**What remains.** A server that loses power before it has seen a batch in the log, and starts with nobody in reach, still withholds that batch. It must: its disk
is the same as if a rescue had replaced the batch.

**Test.** `a_validator_with_nobody_in_reach_serves_what_was_anchored_before_a_power_cut`, in `crates/tidemark/tests/disks/power.rs`.
