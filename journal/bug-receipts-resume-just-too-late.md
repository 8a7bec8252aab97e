# Receipts can resume a moment too late after many faults at once

**Status:** open.  **Found by:** the simulator, in one seed of 200,000.

**How it showed.** In seed 6027132, which has a rescue, four validators had given no receipt 12,023 ms after healing, where two epochs are 12,000 ms.

**Cause.** Not yet traced, and no fix has been tried. It may be [the same as after a rescue](bug-receipts-late-after-a-rescue.md).

**Test.** `receipts_resume_within_two_epochs_of_every_storm`, in `crates/sim/tests/known_faults.rs`, is expected to fail.
