# The tests on real processes starved each other

**Status:** fixed.  **Found by:** a run of the tests.

**How it showed.** With a few cores taken by other work, five scenarios missed their times in one run. In the three whose reports we read, no
promise was broken, and the load generator itself ran up to a second late.

**Cause.** One test ran for each core, and each starts a mesh of up to 25 validators. The load average passed 180 on 32 cores.

**Fix.** `tests/run` runs one test for every three cores, and two more. No test has changed.

**Cost.** The run takes some minutes longer, and no longer shows by accident what a starved machine does. One of the five
[was in part the program's fault](../secrets/published-secret-is-registered.md), and we did not see why the test of hostile clients failed.

**Test.** All of `crates/tidemark/tests/scenarios`.
