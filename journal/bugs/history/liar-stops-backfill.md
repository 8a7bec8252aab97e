# One liar could stop the backfill, or choose where the archive's volumes begin

**Status:** fixed.  **Found by:** a review.

**How it showed.** A liar that kept saying that it was ahead left a new disk without its history. One that answered from the
middle of a hole made a new volume with each answer.

**Cause.** The backfill waited for each peer to rest from any request, and the liar had itself asked for the next batch all the
time. And a run was taken wherever it began.

**Fix.** Only the backfill's own requests count toward that rest. A run from the middle is taken only once nobody has given the
start.

**Cost.** One more round before the middle of a hole is filled.

**Test.** `a_liar_that_keeps_being_asked_for_the_next_batch_does_not_stop_the_backfill` and
`a_liar_cannot_choose_where_the_archives_volumes_begin`, in `crates/protocol/src/follower/tests/holes.rs`.
