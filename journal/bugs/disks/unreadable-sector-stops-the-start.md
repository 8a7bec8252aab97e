# One unreadable sector kept a server from starting

**Status:** fixed.  **Found by:** a review, and then a tester on real processes.

**How it showed.** Reads of 512 bytes in a recent batch failed with `EIO`. A validator, and the anchor log, each failed
three starts of three, although every other server had that batch.

**Cause.** Since [a read that failed once had cut batches off](read-error-cuts-archive.md), no failed read counted as
damage.

**Fix.** A read is tried five times in a second. A sector that still fails then reads as zeros, so its checksum fails
and it is mended like any damage. In the write-ahead log it always counts as a loss, so the validator recovers before it
votes. [Wider failures](passing-read-errors-erase-the-archive.md) still stop the server.

**Cost.** A sector that would have worked again after a second is given up too. Damage among the log's last 16 batches
is still cut off, and then refilled.

**Test.** Those in `crates/store/src/sectors.rs`, and `tests/known/unreadable-sector-stops-the-start.py` on real
processes.
