# A test of a bad sector could damage the anchor log's only batch

**Status:** fixed.  **Found by:** twenty runs of the test.

**How it showed.** In one run the log did not start: "cannot read batches.records: check the disk and start again".

**Cause.** The set-up stops the mesh as soon as one vote is anchored. After a quick start that is in batch 0, so the log had no batch left that it could
read. That is another case than the one that the test is about, a bad sector after sound batches.

**Fix.** The set-up waits for batch 3.

**Cost.** None.

**Test.** `a_log_that_cannot_read_its_last_batch_takes_a_rescue`, in `crates/tidemark/tests/disks/sectors.rs`.
