# An observer that missed a handover believed whoever had the leavers' URLs

**Status:** fixed.  **Found by:** a review.

**How it showed.** An observer misses a handover, and the anchor log lags or is down. Whoever now has f + 1 of the old URLs says that there is no later batch. The observer
stays `observing` for good, calls its old batch the latest, and denies later ones. That is from reading the code, and no run on real processes has shown it.

**Cause.** It believed f + 1 validators of the newest committee that it knew, however old that knowledge was. The clients ask for a header that shows them in office.

**Fix.** A process with no seat says `behind`, and not `observing`, from 20 s after the last epoch that its last batch leaves open. No handover that it has missed can take effect before that epoch ends.

**Cost.** Observers also say `behind` while an honest mesh is that late, and `/readyz` then fails. They still serve the batches that they hold. The 20 s, which the clients
allow too, keep a short stall from doing that, so leavers [can still be believed for so long](leavers-are-believed-for-twenty-seconds.md).

**Test.** `leavers_are_not_believed_for_a_while_after_their_last_epoch`, in `crates/protocol/tests/eras/histories.rs`. The 20 s have [since gone](../../freshness.md).
