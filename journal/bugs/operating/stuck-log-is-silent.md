# An anchor log that could never go on drew no warning

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** The log was restored from a backup older than any validator kept. Nothing was anchored again, no
validator logged a line, and `tidemark status` showed nothing amiss.

**Cause.** Each failed offer was followed by a question that the log answered, which reset the timer for the warning.

**Fix.** The timer is reset only when the log has moved or needs nothing. The warning names the epoch, and so does `tidemark
status`. The log's advice for a damaged record says to keep the old folder.

**Cost.** None. The loss itself [was fixed later](../history/emptied-log-never-resumes.md).

**Test.** `validators_and_the_status_warn_of_a_log_that_needs_a_batch_which_nobody_keeps`, in
`crates/tidemark/tests/disks/logs.rs`.
