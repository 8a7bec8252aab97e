# Outlines that had been fetched slowed every later start

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Two validators with `keep_epochs` had fetched 16,000 outlines onto new disks. When they restarted, receipts took over two epochs to resume. No release had this bug.

**Cause.** [Our fix](voting-without-the-outlines.md) fetched outlines newest first, so that a later header vouches for each. A file grows only forwards, so every sixteen got two files
of their own, which each start opens.

**Fix.** It follows the headers back for up to 32,768 epochs, keeping their hashes, and then fetches those outlines in order.

**What was weighed.** Holding the outlines in memory would have taken 3 GB for such a stretch. Going forwards on the log's word would have let a log that is full of forgeries plant them.

**Cost.** Each header is fetched once more.

**Test.** `outlines_that_are_fetched_share_a_few_files`, in `crates/tidemark/tests/disks/pruning.rs`.
