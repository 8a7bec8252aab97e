# Receipts can resume a little late after a rescue

**Status:** open.  **Found by:** the simulator.

**How it showed.** In one of 200,000 seeds, 3083741, receipts had not resumed within the time allowed after a rescue. That run has a
handover and a liar in each committee. It fails at `af774ce` too. Nothing was lost before the audit stopped the run.

**Cause.** Not found yet. When the time ran out, one validator was still catching up, and another still asking whether its disk was old.

**What was tried.** Nothing yet.

**Test.** `receipts_resume_in_time_after_a_rescue_that_follows_a_handover`, in `crates/sim/tests/known_faults.rs`, is expected to fail.
It is only a seed, so if another change makes it pass, that is no proof of a fix.
