# `submit --keys`, run once for each block, never tidied its store

**Status:** fixed.  **Found by:** a tester, by reading, and then another on real processes.

**How it showed.** The store grew past `--keep-votes` without end.

**Cause.** Tidying begins when votes have ended, and such a run exits just then.

**Fix.** Before it exits, the command waits up to 4 s for the tidying. Our first try allowed 1 s, in which a tester 300 ms from the servers deleted nothing. A Rust program can call `Fleet::finish_tidying`. Python's `close` waits in the same way, if the fleet has voted and no exception is being handled.

**Cost.** A run whose store is full ends up to 4 s later.

**Test.** `a_run_that_ends_at_once_can_first_wait_for_its_store_to_be_tidied`. For Python, `test_a_fleet_that_is_closed_straight_after_each_vote_deletes_old_receipts`.
