# Batches were deleted before they were signed

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Two of four validators set `keep_epochs = 100`, and the anchor log was down for 1,700 epochs.
Afterwards 1,135 of those batches never got an attestation.

**Cause.** Both deleting and signing wait for the log. Deleting was much faster, and the signer skipped what was not
kept.

**Fix.** A validator keeps the header of every batch that it deletes, and signs from that.

**What was weighed.** Holding deletion back to the first unsigned epoch would stop it on any disk that had skipped
epochs.

**Cost.** That of [keeping the outlines](emptied-log-never-resumes.md).

**Test.** `a_backlog_is_signed_although_it_was_deleted_first`, in `crates/history/src/attesting/tests.rs`.
