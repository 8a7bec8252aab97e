# A rescue loses the entries of an anchored batch that the intact disks had only signed

**Status:** open.  **Found by:** a tester on real processes.

**How it showed.** Every validator was killed just after a batch was anchored. The two that had it as final lost their
disks. After the rescue nobody had its entries, and validators stayed `voting`. Its header and results were in the log.

**Cause.** A batch is stored once it is final. The others had its parcels and digests in their write-ahead logs, but a
rescue goes on from the next epoch, and drops those.

**What was tried.** Nothing yet. A cure seems possible: `rescue sign` could compute the entries again from the digests
that the anchored header names, check them against that header, and store the batch.

**Cost.** The window is a few milliseconds in each epoch. Operators then set `without_entries`, and questions about that
epoch's submissions are answered `unknown`.

**Test.** `a_rescue_keeps_the_entries_of_an_anchored_batch_that_an_intact_disk_had_only_signed`, in
`crates/protocol/tests/eras/aftermath.rs`, is expected to fail.
