# Receipts can resume a moment too late after many faults at once

**Status:** open, and [the same as after a rescue](../rescues/receipts-late-after-a-rescue.md).  **Found by:** the simulator, in one seed of 200,000.

**How it showed.** In seed 6027132 at `9782bf0`, which has a rescue, four validators had given no receipt 12,023 ms after healing, where two epochs are 12,000 ms.

**Cause.** The times count from the healing. A silent liar made the others wait a whole epoch for surviving parcels. The first batch handed over to a committee whose limits
put its desks' beats 3 s apart, and that served at 8.0 s. The liar, posing as a client, had its submissions packed at 8.0 s and 9.0 s. The first honest client asked 20 ms
after the second of those parcels had reached a peer, and waited for the next beat. With the default limits a beat is 40 ms, so this cannot happen.

**Test.** `receipts_resume_in_time_for_a_client_that_asks_just_after_a_liar`, in `crates/protocol/tests/eras/aftermath.rs`, scripts those waits, and is expected to fail.
