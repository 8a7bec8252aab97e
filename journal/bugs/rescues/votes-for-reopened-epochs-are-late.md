# Votes for the epochs that a rescue reopens are late

**Status:** open.  **Found by:** a review.

**How it showed.** After a quick rescue, a vote for the present epoch got a receipt for a later one, and was listed as late. If `late_window` is under `window` − 1, it may get no receipt.
This needs a rescue that is over within `window` epochs of the last anchored batch, which is 36 s by default. After a slower one, those epochs have ended anyway.

**Cause.** A reopened epoch takes no new parcels. Its receipts verify in the era that first opened it, so that the old ones still hold. Validators that have lost their disks cannot sign in
that era again, since they might contradict themselves.

**What was tried.** Nothing in code. The epoch would need a second set of lanes, in the rescue's era, and no released client would accept their receipts.

**Test.** `a_vote_for_an_epoch_that_a_rescue_has_reopened_is_on_time`, in `crates/protocol/tests/eras/delays.rs`, is expected to fail.
