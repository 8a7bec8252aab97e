# The anchor log took a backup from before the upgrade for its own folder, even after `touch LABEL`

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** On such a backup the log said that it was ready, and denied later batches. So did a log that had cut off a damaged end,
and had then failed before it could record that.

**Cause.** A folder with batches and no stamp was always the log's own, and on its own folder the log needed no quorum.

**Fix.** [No folder makes it ready any more](../freshness/log-from-a-snapshot.md). One with no stamp counts as a copy if its label has changed
since its last batch was written.

**Cost.** If the folder is moved, or its owner changed, as part of the upgrade, nothing is anchored until a quorum of validators is upgraded too.

**Test.** `a_folder_from_before_there_were_stamps_is_its_own_unless_its_label_has_changed`, in `crates/anchor/tests/anchor_log/roll_calls.rs`.
