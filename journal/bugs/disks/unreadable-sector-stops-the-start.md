# One unreadable sector kept a server from starting

**Status:** open.  **Found by:** a review, and then a tester on real processes.

**How it showed.** Reads of 512 bytes in a recent batch failed with `EIO`. A validator, and the anchor log, each failed
three starts of three, although every other server had that batch.

**Cause.** Since [a read that failed once had cut batches off](read-error-cuts-archive.md), no failed read counted as
damage.

**Why it is open.** We tried reading a sector that keeps failing as zeros, so that it would be mended like any damage.
[That erased archives](passing-read-errors-erase-the-archive.md) when a disk was only away. Opening an archive cuts off a
damaged end, so a safe fix must first fetch the batch from a peer, or keep the file aside.

**Cost.** That server is down until its disk is replaced. Nothing is lost.

**Test.** `tests/known/unreadable-sector-stops-the-start.py` is expected to fail.
