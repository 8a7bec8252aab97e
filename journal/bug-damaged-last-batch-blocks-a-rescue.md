# A rescue is refused if the anchor log's last batch is damaged and no server has the next one

**Status:** open.  **Found by:** a tester on real processes, and a review.

**How it showed.** One bad block lay across the last mark of the log's index, more than f validators had lost their disks, and no copy of any batch after
that mark was left. Every `rescue sign` said that the log could not read its disk. Nothing wrong was served.

**Cause.** A rescue names the log's last batch. The log takes a copy of a damaged batch only if the next batch names its hash. A signature is not enough, since
lost disks are just what can make a quorum sign twice.

**What was tried.** The log used to cut such damage off at its second start, and the rescue then went through. But that also erased sound, anchored
batches, and [could stop anchoring for good](bug-log-cuts-past-its-tail.md) with no lost disk at all. We judged that worse. If any server has the next
batch, the rescue [now works](bug-damaged-last-batch-stops-the-copying.md).

**Cost.** Keep the old folder, start the log on an empty one, and let a server that has every batch refill it. That worked on real processes. The signers had to give up the
three anchored batches that nobody had any more, which broke their receipts.

**Test.** `a_damaged_last_batch_is_mended_although_nobody_has_the_next`, in `crates/anchor/tests/anchor_log/durability.rs`, is expected to fail.
