# One paused validator made Python's `outcomes` fail

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Asked about 45 epochs, it timed out every time.

**Cause.** Each epoch's read began at the same validator, and waited 3 s for it.

**Fix.** A read begins at the server that answered the last.

**Cost.** None.

**Test.** `test_a_validator_that_fails_a_read_is_not_asked_first_for_the_next`, in
`clients/python/tests/test_one_liar_more.py`.
