# A batch with over 745,000 results could never be anchored

**Status:** fixed.  **Found by:** a review.

**How it showed.** A registry may have a million projects, but the log refused an offer with a result for each as
`too_large`, and so every batch after it too.

**Cause.** Offers were limited to 32 MiB, and such a batch takes 45 MB.

**Fix.** The limit is 48 MiB.

**Cost.** A proxy in front of the log must allow that much.

**Test.** `a_batch_with_a_result_for_every_project_that_a_registry_may_have_is_anchored`, in
`crates/anchor/tests/anchor_log/refills.rs`.
