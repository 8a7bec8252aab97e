# The anchor log took a backup from before the upgrade for its own folder, even after `touch LABEL`

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** On such a backup the log said that it was ready, and denied later batches. So did a log that had cut off a damaged end,
and had then failed before it could record that.

**Cause.** A folder with batches and no stamp was always the log's own, and on its own folder the log needed no quorum.

**Fix.** [No folder makes it ready any more](../freshness/log-from-a-snapshot.md). One with no stamp counts as a copy.
At first that was guessed from its files' times. The guess has gone, since every released program stamps its folder.

**Cost.** On such a folder, nothing is anchored until a quorum of validators has answered the roll call.

**Test.** `a_folder_with_no_stamp_opens_whole_and_is_not_taken_for_the_logs_own`, in `crates/anchor/tests/anchor_log/roll_calls.rs`.
