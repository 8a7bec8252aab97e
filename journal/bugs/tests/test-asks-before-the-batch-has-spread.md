# A test asked for a submission's fate before its batch had reached the validators

**Status:** fixed.  **Found by:** a run of the tests.

**How it showed.** Once, the set-up of a test saw a receipt kept and anchored, asked at once for its fate, and was told `pending`.

**Cause.** Each validator gathers the signatures on a batch for itself, and the first to do so anchors it. The next two that are asked may
be some milliseconds behind, [which they cannot know](../../../docs/protocol.md#knowing-that-it-is-up-to-date).

**Fix.** The set-up waits until each running validator has the anchored batches, asks once more, and fails if the answer is still `pending`.
A first fix waited half a second instead, which is only a likelier guess.

**Cost.** None.

**Test.** `an_emptied_log_denies_no_batch_while_the_validators_are_away`, in `crates/tidemark/tests/disks/logs.rs`.
