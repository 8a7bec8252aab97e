# An observer that had fetched nothing called its history complete

**Status:** fixed.  **Found by:** a review.

**How it showed.** It knew that the anchor log was at epoch 16, held no batch, and said `history.complete`. An operator who waits
for that before deleting another copy would lose the entries.

**Cause.** Only holes below the archive's own end were counted.

**Fix.** A server that may be behind never says `complete`.

**Cost.** None.

**Test.** `one_that_does_not_know_how_long_the_history_is_does_not_call_it_complete`, in `crates/node/src/api/tests/behind.rs`.
