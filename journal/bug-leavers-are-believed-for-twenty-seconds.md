# Whoever has the URLs of validators that have just left is believed for 20 s

**Status:** open.  **Found by:** a review.

**How it showed.** Only in the test below. An observer misses a handover, and the anchor log lags or is down. If f + 1 of the old URLs then deny that there
is a later batch, it calls its own the latest until 20 s after their last epoch. The clients allow the same time while a lagging log answers them.
It takes more than f lying servers of one committee, though they may have retired.

**Cause.** For that long, the reader hears the same as from an honest committee whose batches are late.

**What was tried.** [The belief used to last for ever](bug-observer-believes-leavers.md). With no such time at all, every stall of `window` epochs would put all
observers out of service, which is under two seconds on a network with short epochs.

**Test.** `leavers_are_not_believed_for_a_while_after_their_last_epoch`, in `crates/node/src/api/tests/behind.rs`, is expected to fail.
