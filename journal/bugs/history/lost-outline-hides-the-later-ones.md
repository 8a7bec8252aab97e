# One damaged header made a new disk give up the later ones

**Status:** fixed.  **Found by:** a review.

**How it showed.** All four pruned, the log was lost, and the holders' copies of one old header were damaged. A new disk fetched none of the sound headers after it, and gave them up as lost.

**Cause.** A validator's refusal names its next whole batch. The new disk took that to mean that it had no outline before then either.

**Fix.** It first asks for the very next outline.

**Cost.** One more request. Headers from before a lost one can still come only from the log, since nothing else vouches for them.

**Test.** `a_new_disk_gets_the_outlines_after_one_that_its_holders_have_lost`, in `crates/tidemark/tests/disks/unwanted.rs`.
