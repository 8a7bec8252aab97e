# Validators that had been paused gave up entries that an observer was offering

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** After a rescue, only an observer had a batch's entries. The validators had just published that they wanted them, and were then paused for 28 s.
On waking they took the batch without its entries, for good.

**Cause.** They wait two epochs for offers, and that time ran on while they were paused or cut off.

**Fix.** The wait begins again whenever a validator has gone for 3 s without a step in which it heard a quorum.

**Cost.** After a rescue the two epochs count only from when a quorum is running, so `ready` may come that much later.

**Test.** `a_pause_does_not_count_as_the_wait_for_offers`, in `crates/protocol/src/follower/tests/holes.rs`.
