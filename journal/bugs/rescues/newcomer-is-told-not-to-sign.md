# In a rescue, a newcomer that had lost its disk was told that it had nothing to sign

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** The anchor log had missed a handover, and was restarted. The operators with good disks were refused until a quorum had answered its
roll call. A newcomer with an empty disk was then told that it was not in the committee. `rescue submit` did name it as missing, and nothing was lost.

**Cause.** Neither its disk nor the log knew of the handover yet, so the command could not know better.

**Fix.** The refusal now tells a newcomer to sign again after the operators with good disks have. So does the advice on giving up batches.

**Test.** `a_newcomer_that_no_known_committee_has_is_told_to_sign_after_the_good_disks`, in `crates/tidemark/tests/disks/rescue.rs`.
