# A backup copied over the data folder still brought replaced batches back

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A rescue gave up epochs 11 to 23, and an earlier backup was then copied over one validator's folder.
It served eight replaced batches for good, and never got `ready`.

**Cause.** The search for replaced batches stopped at the first true one after the rescue. The new disk's file had that,
and the backup's later files lay beyond it.

**Fix.** Each start judges every file from the rescue on, by the first batch in it that can be read. The same goes for
outlines.

**Cost.** A start after a rescue reads one batch of each file.

**Test.** `a_true_batch_does_not_hide_the_replaced_ones_in_a_backups_later_files`, in
`crates/history/src/history/tests/replaced.rs`.
