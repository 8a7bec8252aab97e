# `status` doubted a sound mesh, if a pruning validator restarted without the log

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** All four set `keep_epochs`. The log went down, and one validator restarted. `tidemark status` exited with 3, although no disk was lost.

**Cause.** One number said both what may be deleted and what is wanted. Nothing may be deleted until the log answers. So the validator said that it wanted every batch, and lacked
the old ones. [A later check](../rescues/status-counts-pruned-as-holders.md) found nobody else who kept as much. An emptied log had the same effect, and readers were told `recovering` for a batch that would never come.

**Fix.** They are two numbers now. A batch that the operator does not want, and that is gone already, is not missed, whatever the log says.

**Cost.** None. Deletion waits for the log as before.

**Test.** `a_pruning_validator_that_restarts_without_the_log_is_ready`, in `crates/tidemark/tests/disks/unwanted.rs`.
