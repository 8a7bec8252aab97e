# `submit --keys`, run once for each block, never tidied its store

**Status:** fixed, but for Python.  **Found by:** a tester, by reading, and then another on real processes.

**How it showed.** The store grew past `--keep-votes` without end.

**Cause.** Tidying begins when votes have ended, and such a run exits just then.

**Fix.** Before it exits, the command waits up to 4 s for the tidying. Our first try allowed 1 s, in which a tester 300 ms from the servers deleted nothing. A Rust program can call `Fleet::finish_tidying`. In Python it is still only a running fleet that tidies, as the docs say.

**Cost.** A run whose store is full ends up to 4 s later.

**Test.** `a_run_that_ends_at_once_can_first_wait_for_its_store_to_be_tidied`. Python's case has none, since it is a race with `close`.
