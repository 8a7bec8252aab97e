# A key folder from an old backup revived an era that was over

**Status:** fixed.  **Found by:** a review.

**How it showed.** A validator got an empty disk and an old key folder. With one sleeper and one removed liar, it made
second batches for epochs of the old committee.

**Cause.** A validator that had forgotten counted itself in the quorum that tells it how long to sit out.

**Fix.** It no longer counts itself.

**Cost.** It needs one more answer. Of four validators it must reach all three others, so with one link cut it stays
`recovering`.

**Test.** `a_key_folder_from_an_old_backup_does_not_revive_an_era_that_is_over`, in
`crates/protocol/tests/eras/aftermath.rs`.
