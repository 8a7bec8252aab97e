# A Python fleet that was run for each block sent an outage's votes again in every run

**Status:** fixed, and never released.  **Found by:** a tester on real processes.

**How it showed.** An outage failed 20,000 votes. Fifteen runs later, over 16,000 were still in the outbox, and each run's own receipts took twice as long.

**Cause.** As in [the command's case](outage-holds-the-next-run.md), each run took up every undecided vote. It closed before it had proved many of their fates.

**Fix.** The same: it takes them up a part at a time, in the background. Such runs still clear them slowly, and each reads them all.

**Test.** `no_run_waits_for_many_undecided_votes_and_only_their_receipts_are_reported`.
