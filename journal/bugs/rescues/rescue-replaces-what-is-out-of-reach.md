# A rescue replaces final batches whose copies are merely out of reach

**Status:** open.  **Found by:** the outside check.

**How it shows.** The signers give `--give-up-before`, and a disk that was only cut off then returns. Its batches have been replaced, and their receipts broken.

**Cause.** The signers cannot tell a lost disk from a silent one.

**Why it stays open.** [Any batch that they make rivals the absent one](../../what-cannot-be-known.md#a-rescue-is-a-choice). Waiting keeps every promise, and is the default.

**What to do.** Wait for every operator, and name every observer with `--from`.

**Test.** `a_rescue_keeps_the_final_batches_of_a_disk_that_is_out_of_reach`, in `crates/protocol/tests/eras/unknowable.rs`, is expected to fail.
