# Validators that had only fetched a stale peer's batches passed for witnesses of a rescue

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** It was [the earlier scene](one-stale-server-witnesses-a-rescue.md), but the three lost validators were started on their empty disks before anyone signed,
as the guide says. The rescue replaced 12 final batches unasked.

**Cause.** We took the batches on a signer's disk for its own memory, although it may have fetched them.

**Fix.** Only the key folder's `final-before` counts, which an empty disk does not raise. A restored disk does. So a validator that has not voted since its start first
notes the old value as `fetched-from`, and a signer remembers only that far. The note goes with its next vote, since it has recovered by then.

**What was weighed.** Counting only disks that have recovered needs no record. But every rescue after the loss of most data folders would then ask for `--give-up-before`,
although the key folders know that nothing is missing.

**Test.** `so_must_those_that_have_only_fetched_the_logs_last_batches_since` and the next, in `crates/tidemark/tests/disks/last_copies.rs`.
