# A Python fleet that never called `wait` grew without end

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A program voted, read `outcomes` and closed, once for each block. After 30 runs its store had eight times the size, and its starts were so slow that votes were late.

**Cause.** A vote leaves [the outbox](../../fleet-outbox.md) when its report is taken or dropped. A `Voting` that a variable still held was dropped only after the store had closed, so every run looked like a crash.

**Fix.** Closing a fleet that has voted first drops its unread reports. It keeps them if it is closed while an exception is handled, or if a wait for them was interrupted.

**What we got wrong at first.** We spared the reports in `resumed`. On a starved machine the store then still grew, we think since votes that were under way at one close stayed for ever.

**Cost.** A program that wants a crashed run's reports must read `resumed` in its next run that votes. The receipts stay in the store either way.

**Test.** `test_only_a_run_that_fails_leaves_the_reports_that_it_did_not_wait_for_to_the_next`.
