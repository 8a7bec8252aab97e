# A read that met its batch's deletion was told that the disk had failed

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A sound validator with `keep_epochs` said `unreadable` for its oldest batch, and `not_kept` at the next try.

**Cause.** It checked that the batch was kept only before the read waited for its turn.

**Fix.** It checks again if the read finds nothing.

**Cost.** None.

**Test.** `a_read_that_finds_its_batch_gone_when_its_turn_comes_is_told_not_kept`, in `crates/node/src/api/tests/reading.rs`.
