# A rescue lost the entries of an anchored batch that the intact disks had only signed

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Every validator was killed just after a batch was anchored. The two that had it as final lost their
disks. After the rescue nobody had its entries, and validators stayed `voting`. Its header and results were in the log.

**Cause.** A batch is stored once it is final. The others had its parcels and digests in their write-ahead logs, but a
rescue goes on from the next epoch, and dropped those.

**Fix.** `rescue sign` computes the entries again from the write-ahead log, and stores the batch if they match the anchored
header. A validator whose operator did not sign does the same once it has learned of the rescue, and hears the log. Without
a rescue nothing was lost: at most f disks are gone, so the others finish the epoch themselves.

**Cost.** None. Disks that each lack some of the batch's parcels [pool them](entries-survive-only-in-pieces.md).

**Test.** `a_rescue_keeps_the_entries_of_an_anchored_batch_that_an_intact_disk_had_only_signed`, in
`crates/protocol/tests/eras/aftermath.rs`. On real processes, `a_signer_computes_again_an_anchored_batch_that_it_had_only_signed`
and the test after it, in `crates/tidemark/tests/disks/rescue.rs`.
