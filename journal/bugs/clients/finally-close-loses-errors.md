# A Python program that failed lost its votes' errors, if it closed its fleet in `finally`

**Status:** fixed, and never released.  **Found by:** a tester on real processes.

**How it showed.** The next run's `resumed` was empty.

**Cause.** [Our fix for unread reports](unwaited-votes-fill-the-store.md) knew of an exception only through `with`.

**Fix.** `close` keeps the reports whenever an exception is being handled. [`atexit` needed more](atexit-close-still-loses-errors.md).

**Cost.** None.

**Test.** `test_only_a_run_that_fails_leaves_the_reports_that_it_did_not_wait_for_to_the_next`, with `finally`.
