# A submission that was sent again after a rescue was listed twice

**Status:** fixed.  **Found by:** the outside check.

**How it showed.** After a quick rescue, clients sent their last submissions again. About half were listed a second
time, as late.

**Cause.** A validator with a new disk did not know what the last batches before the rescue had listed, and packed the
submission again.

**Fix.** It packs a submission from before the rescue only once it has fetched those batches, and answers with their
proof if one lists it.

**Cost.** Until then it refuses such a submission as `recovering`, and the client asks another validator.

**Test.** `a_submission_that_is_sent_again_after_a_rescue_is_listed_once`, in `crates/protocol/tests/eras/aftermath.rs`.
On real processes: `a_submission_that_is_sent_again_after_a_quick_rescue_is_listed_once`, in `crates/tidemark/tests/disks/returns.rs`.
