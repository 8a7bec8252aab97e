# `verify --wait` did not wait for an anchor log that was down

**Status:** fixed.  **Found by:** a newcomer's trial.

**How it showed.** It exited with 0 and `anchored: false`. Its help has always said that it waits until the batch is in the log, so a script could take that 0 for an anchored batch.

**Cause.** It waited while the verdict was pending. A log that is behind leaves it pending, but one that cannot be reached gives `kept`, on the validators' signatures.

**Fix.** `verify --wait` also waits until the log shows the batch, and says so once. `verify` alone and `submit --wait` never promised the log, and still answer without it.

**The other option** was to correct the help. The verdict was true, since only a settled batch gives one. But that would have narrowed a promise that scripts may rely on.

**Cost.** For a reader who could never reach the log, `verify --wait` then never ended. [It now gives up](waits-for-a-cut-off-log.md).

**Test.** `verify_waits_for_an_anchor_log_that_is_down_if_it_is_told_to_wait`. An older test [demanded the old behaviour](../../changed-tests.md).
