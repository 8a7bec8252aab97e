# An emptied anchor log with handovers from before a rescue anchors replaced batches

**Status:** open.  **Found by:** a tester on real processes.

**How it showed.** After a rescue the log lost its disk, and was given handovers that had been saved before the rescue. A validator that had slept through the
rescue reached it first. The log took its replaced batches, and served them until the others answered the roll call.

**Cause.** `--handovers` is the operator's word that none is missing, so the log does not wait for a quorum. The log cannot tell an old file from a current one.

**What was tried.** The log now [remembers what it learns, and raises the alert](bug-log-forgets-that-it-holds-replaced-batches.md). That limits the harm. With no file, the log
waits for a quorum and takes no replaced batch. If it always waited, a log that no quorum can reach could never be refilled, and that is what the flag is for.

**Test.** `an_emptied_log_with_handovers_from_before_a_rescue_takes_nothing_that_it_replaced`, in `crates/anchor/tests/anchor_log/roll_calls.rs`, is expected to fail.
