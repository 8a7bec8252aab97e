# Many holes that nobody could fill kept a validator from fetching older batches

**Status:** fixed.  **Found by:** a review.

**How it showed.** In a unit test, an archive had 95 holes that no source could fill, and an older one that every peer could. After
twenty minutes it had not fetched the older one. A validator in that state leaves those batches with one copy fewer.

**Cause.** The backfill works on the newest four pieces that are not resting. With a few dozen, the newest had woken again before it got to the rest.

**Fix.** The pieces that have been searched least often go first, and of those the newest. A batch that an agreement waits for goes before all.

**Cost.** With that many holes, the newest are searched less often.

**Test.** `many_holes_that_nobody_can_fill_do_not_keep_an_older_one_from_being_fetched`, in `crates/protocol/src/follower/tests/holes.rs`.
