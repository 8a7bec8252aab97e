# After an outage of weeks, the present epoch is not final within two epoch lengths

**Status:** open.  **Found by:** a tester on real processes.

**How it showed.** On a busy machine, four validators took 22 s to reach the present after 30 days, and 46 s after 60. Thirteen took 54 s after
21 days. The promise is 24 s. Receipts came within 3 s, and gaps became final from the start. But the open epochs ran out after 37 s, and
submissions were then refused as `busy` until the gaps were done. Nothing is lost.

**Cause.** Every skipped epoch gets an empty batch of its own, with a quorum's signatures, in order. Four validators make about 10,000 a
second, and thirteen about 3,000.

**What was tried.** Gaps are already signed in runs of 2,048, and checked in batches. No speed-up can keep the promise for every outage, since
each gap must be hashed and stored before the next batch can name it. One signature for a whole run would stretch the outage that is
covered, but no existing client could verify such a gap, so it was not tried.

**Test.** `the_gaps_of_a_year_long_outage_can_be_signed_within_two_epochs`, in `crates/protocol/tests/eras/histories.rs`.
