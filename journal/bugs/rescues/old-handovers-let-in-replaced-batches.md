# An emptied anchor log with handovers from before a rescue anchors replaced batches

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** After a rescue the log lost its disk, and was given handovers that had been saved before the rescue. A validator that had slept through the
rescue reached it first. The log took its replaced batches, and served them until the others answered the roll call.

**Cause.** `--handovers` is the operator's word that none is missing, so the log does not wait for a quorum. The log cannot tell an old file from a current one.

**Fix.** The log's [spare handovers](../../spare-handovers.md) have the rescue, whatever the file says. For a log that has lost those too, `--handovers` now only adds
to what the log knows, and it still waits for a quorum. That costs only time: the mesh cannot go on without a quorum, and `rescue sign` answers the roll call too.

**What else was tried.** The log [remembers what it learns, and raises the alert](log-forgets-that-it-holds-replaced-batches.md). That only limited the harm.
We had kept the flag's second meaning so that a log which no quorum can reach could be refilled. But the guide asked for the flag after every change of validators, so
operators gave up the quorum without meaning to. That now takes `--trust-folder` as well.

**Test.** `an_emptied_log_with_handovers_from_before_a_rescue_takes_nothing_that_it_replaced`, in `crates/anchor/tests/anchor_log/roll_calls.rs`, and
`a_log_on_a_new_disk_remembers_a_rescue_although_it_is_given_older_handovers`, in `spares.rs` beside it.
