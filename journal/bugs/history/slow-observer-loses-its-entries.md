# Validators gave entries up while the observer that had them was sending them over a narrow link

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** An observer with 600 kbit/s had the only copy of 440 kB of batches. No offer ever arrived, and after half a minute
all four validators took those batches without their entries.

**Cause.** It sent every validator a full offer at once, timed out, and sent the same again. An offer that never arrived counted for nothing.

**The first fix** had the observer announce its entries, and send less after each timeout. It went with [the offers themselves](one-stranger-holds-validators-at-voting.md), and the bug came back:
a validator that pulled from an observer counted it as failed after 2 s, although the download was under way. That download also had a fixed time limit.

**Fix.** While a download from a listed observer is under way, the backfill waits for it, and asks for nothing else. The download goes on for as long as bytes keep coming, up to 20 minutes.

**Cost.** A listed observer that neither answers nor refuses holds up the backfill for a request's time limit whenever it is asked, which is only after the peers have failed. Its operator can take it off the list.

**Test.** `entries_are_not_given_up_while_they_come_from_an_observer_on_a_narrow_link`, in `crates/tidemark/tests/disks/narrow.rs`.
