# After a quick rescue, a submission was called too late an epoch early

**Status:** fixed.  **Found by:** the outside check.

**How it showed.** Submissions in the last epoch of their late window got the final refusal `too_late`.

**Cause.** That epoch was reopened, and took nothing new. The desk read that as the end of the epoch.

**Fix.** The answer is `busy` until the window has ended. The epoch's batch may yet list a copy that survived, and the
next try then gets a receipt.

**Cost.** None.

**Test.** `a_quick_rescue_calls_no_submission_too_late_before_it_is`, in `crates/protocol/tests/eras/aftermath.rs`.
