# The test of a lost SIGTERM could fail by chance

**Status:** fixed.  **Found by:** a run of the tests.

**How it showed.** The test is expected to fail in one way. On busy cores it did not, in 92 of 600 runs.

**Cause.** A signal that no thread has taken yet outlasts the start of the new program, and so is not lost.

**Fix.** The test waits until the signal has been taken. Its assertion is the same, and 2,000 runs all behaved alike.

**Cost.** None. The system is as it was.

**Test.** `nor_does_one_that_is_told_at_the_last_instant`, in `crates/node/src/process.rs`.
