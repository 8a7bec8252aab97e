# An anchor log that hung made votes late

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Each `tidemark submit` waited over 2 s before it sent anything, although every validator was well.

**Cause.** It first asked the log for handovers.

**Fix.** It waits 250 ms for those. If the committee turns out to be gone, the client finds the next one anyway.

**Cost.** None.

**Test.** `a_submission_does_not_wait_for_an_anchor_log_that_hangs`, in
`crates/tidemark/tests/operators/wrong_answers.rs`.
