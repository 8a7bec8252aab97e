# A Python program that crashed lost its votes' errors, if `atexit` closed its fleet

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** The program voted, and died of an exception. The next run reported none of its unread errors.

**Cause.** Our own fix, `06a7784c`, took a close for planned if no exception was being handled. None is, by the time that `atexit` runs.

**Fix.** It also looks for `sys.last_value`, which the interpreter sets for an exception that nobody caught. It costs nothing. A signal handler that closes the fleet still counts as a planned end.

**Test.** The `atexit` cases of `test_only_a_run_that_fails_leaves_the_reports_that_it_did_not_wait_for_to_the_next`.
