# A rescue is refused if the anchor log's last batch is damaged and no server has the next one

**Status:** fixed.  **Found by:** a tester on real processes, and a review.

**How it showed.** One bad block lay across the last mark of the log's index, more than f validators had lost their disks, and no copy of any batch after
that mark was left. Every `rescue sign` said that the log could not read its disk. Nothing wrong was served.

**Cause.** A rescue names the log's last batch. The log takes a copy of a damaged batch only if the next batch names its hash. A signature is not enough, since
lost disks are just what can make a quorum sign twice.

**Fix.** A damaged end is cut back to the index's last mark, so only every sixteenth batch can be left both last and damaged. The log stores the hash of each of those
in a file of its own, as a *landmark*, and takes a copy that has that hash. `rescue sign` offers copies, from the signer's disk and from the servers in reach,
since the validators that would do so have stopped.

**What else was tried.** The log used to cut such damage off at its second start, and the rescue then went through. But that also erased sound, anchored
batches, and [could stop anchoring for good](../disks/log-cuts-past-its-tail.md) with no lost disk at all. Storing every hash would double the syncs of each batch.

**Cost.** One more sync in sixteen batches. If the landmark is damaged too, the next batch must still vouch for the copy. A batch of which no copy is left anywhere is lost.

**Test.** `a_damaged_last_batch_is_mended_although_nobody_has_the_next`, in `crates/anchor/tests/anchor_log/durability.rs`, and
`a_signer_mends_the_logs_damaged_last_batch_from_its_own_disk`, in `crates/tidemark/tests/disks/rewinds.rs`.
