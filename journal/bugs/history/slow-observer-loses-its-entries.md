# Validators gave entries up while the observer that had them was sending them over a narrow link

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** An observer with 600 kbit/s had the only copy of 440 kB of batches. No offer ever arrived, and after half a minute
all four validators took those batches without their entries.

**Cause.** It sent every validator a full offer at once, timed out, and sent the same again. An offer that never arrived counted for nothing.

**Fix.** It announces entries with an empty offer, which [puts off the giving up](strangers-crowd-out-offers.md). After each timeout
it sends a quarter as much, down to pieces of 16 KiB. It [goes on if an announcement fails](failed-announcement-resets-offers.md).

**Cost.** One more small request for each offer. An observer still needs 17 kbit/s for each validator.

**Test.** `a_sender_says_that_entries_are_coming_and_sends_less_at_a_time_if_they_do_not_arrive`, in `crates/node/src/api/tests/wanted.rs`.
