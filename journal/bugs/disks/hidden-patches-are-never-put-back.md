# A passing read error hid the batches that had been set aside

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** The last good disk had set three sound batches aside in `patches`, after a rotten one. It could not read that file at its start after the rescue. Nobody served those entries again.

**Cause.** [Since `4ec6947d`](unreadable-sector-stops-the-start.md) that start goes on without the file, and only that start put such batches back.

**Fix.** Every start puts back those from before the last rescue that the archive lacks, and the operator wants.

**Cost.** None.

**Test.** `and_come_back_although_the_first_start_after_it_could_not_read_them`, in `crates/history/src/history/tests.rs`.
