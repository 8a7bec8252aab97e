# A restart made a validator with a damaged archive say that it was ready

**Status:** fixed.  **Found by:** a review.

**How it showed.** A validator that had found its disk old, or had failed to read a batch, called its history complete after a
restart.

**Cause.** Both findings were kept only in memory.

**Fix.** They are noted in a small file, `checks`, until every batch has been read back and mended.

**Cost.** Two small syncs. A start that finds the note reads the whole archive back, in the background.

**Test.** `a_restart_does_not_make_a_distrusted_disk_complete` and `a_restart_does_not_forget_damage_that_a_read_has_found`, in
`crates/history/src/history/tests.rs`.
