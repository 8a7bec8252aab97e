# Whoever has the URLs of validators that have just left is believed for 20 s

**Status:** fixed.  **Found by:** a review.

**How it showed.** Only in the test below. An observer misses a handover, and the anchor log lags or is down. If f + 1 of the old URLs then deny that there
is a later batch, it calls its own the latest until 20 s after their last epoch. The clients allow the same time while a lagging log answers them.
It takes more than f lying servers of one committee, though they may have retired.

**Cause.** For that long, the reader hears the same as from an honest committee whose batches are late.

**What was tried.** [The belief used to last for ever](observer-believes-leavers.md). With no such time at all, every stall of `window` epochs would put all
observers out of service, which is under two seconds on a network with short epochs.

**Fix.** One who cannot know says so. An observer [counts a validator's word](../../freshness.md) only if it comes in an epoch that the newest known header leaves
open for that validator's committee.

**Cost.** An observer says `behind` within 3 s once an honest mesh has made no batch in any of its open epochs. It still serves the batches that it holds.

**Test.** `leavers_are_not_believed_for_a_while_after_their_last_epoch`, in `crates/protocol/tests/eras/histories.rs`.
