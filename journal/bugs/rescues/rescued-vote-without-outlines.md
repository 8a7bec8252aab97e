# Rescued validators said `voting` while one disk had the only old headers

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** All four set `keep_epochs`. Three lost their disks and were rescued. The anchor log's disk failed before they had fetched the old headers and results,
and the fourth's URL was out of reach. The three said `voting` and passed `/readyz`, so the fourth's disk could go. The new log then had none of the first 20 batches.

**Cause.** [An earlier fix](../history/voting-with-no-holder.md) made only a disk that had sat out wait for outlines. We spared the rescued on purpose, since "the log has them all". Nothing checked that.

**Fix.** A rescued disk waits for scarce outlines as any new disk does.

**What was weighed.** It could wait only while the log fails. But it would then say `voting` in mid-copy, the last validator's copy could go on that word, and the log's next.

**Cost.** After a rescue, the new disks fail `/readyz` until they have the scarce outlines, even if the log is well. If every disk was lost, that is the whole mesh.
They give receipts meanwhile. An outline that nobody has is given up only once a quorum of the others has denied it, which needs their URLs.

**Elsewhere.** [Retired keys' attestations](rescued-vote-without-attestations.md) had the same flaw.

**Test.** `tests/known/rescued-vote-without-outlines.py`.
