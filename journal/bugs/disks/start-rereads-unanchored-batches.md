# Each start read every unanchored batch again

**Status:** fixed.  **Found by:** an independent test of the core.

**How it showed.** With 1,900 small batches that the anchor log lacked, a restart took 3.7 s, where it takes under one. After a day without the log at the rated load, that would be over 4 GB for each start.

**Cause.** A start copies to the key folder whatever that lacks. It found that out by reading each batch from the archive, entries and all, and then looking for its header in the copy.

**Fix.** It follows the hashes back from its last batch through the copy's index, and reads only what that chain does not reach.

**Cost.** 64 bytes of memory for each unanchored batch. The copy itself is still read, which is 650 MB for such a day.

**Test.** `a_start_reads_no_batch_that_the_copy_has_already`, in `crates/node/src/holding/tests.rs`.
