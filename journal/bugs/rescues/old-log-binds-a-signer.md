# With an older anchor log, `rescue sign` failed only after it had bound the validator

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** The log ran `30db6329`. The command wrote no file, and yet the validator voted no more.

**Cause.** [The testimony](collector-skips-the-rest.md), which was never released, is the command's last step, and that log has no route for it.

**Fix.** The command asks for that route first, and says to upgrade the log.

**Test.** `nobody_is_bound_by_a_rescue_while_the_log_is_too_old_to_hear_testimonies`, in `crates/tidemark/tests/disks/rewinds.rs`.
