# An idle validator refused a competing change of committee as `busy`

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Two valid changes with one number were handed in, the one with the lower hash first. The second request hung for 3 s, got `busy`, and counted as a full queue.

**Cause.** [An earlier fix](held-back-amendment-blocks.md) had the API pass every change of committee. The protocol still dropped one whose hash was higher than that of the one it backed, so the API waited for a write that never came.

**Fix.** Every valid change of committee is written down and pending. A validator backs the same one as before.

**Cost.** The loser stays on disk. Only a quorum can sign one.

**What that missed.** If over f validators but no quorum backed the first change, [neither passed](half-held-change-still-blocks.md).

**Test.** `competing_changes_of_committee_are_both_written_down_in_either_order`, in `crates/protocol/src/amendments.rs`.
