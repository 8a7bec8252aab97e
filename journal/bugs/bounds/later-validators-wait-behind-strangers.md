# Validators that had joined since a listener's start waited behind strangers

**Status:** fixed.  **Found by:** a review.

**How it showed.** A validator follows one handover, and later misses another. In a flood of calls, the news from those who joined at the first
waited with the strangers', unless the listener had been restarted since. No test had a key of any era but the first.

**Cause.** The keys that [pass the strangers](introductions-wait-behind-strangers.md) were listed once, at the start.

**Fix.** Each caller's key is looked up in the eras that the listener knows by then.

**Cost.** None.

**Test.** `nor_does_one_of_an_era_that_the_listener_has_heard_of_since_its_start`, in `crates/node/src/peers/crowds.rs`.
