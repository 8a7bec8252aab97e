# One unreadable sector kept a server from starting

**Status:** partly fixed: for the batches, the write-ahead log, and all that can be recomputed.  **Found by:** a review, and then a tester on real processes.

**How it showed.** Reads of 512 bytes in a recent batch failed with `EIO`. A validator, and the anchor log, each failed
three starts of three, although every other server had that batch.

**Cause.** Since [a read that failed once had cut batches off](read-error-cuts-archive.md), no failed read counted as
damage.

**A failed try.** We read a sector that kept failing as zeros, so that it would be mended like any damage (`3fe021d3`).
[That erased archives](passing-read-errors-erase-the-archive.md) when a disk was only away.

**Fix.** No record is cut off or overwritten, so a wrong guess loses nothing.

- The anchor log notes its count of batches after each append, and opens by that if it cannot read the last ones.
- A validator or observer fetches such a batch from a validator's API as it starts, and keeps the copy beside the archive. The anchor log asks for it as for a damaged one.
- A write-ahead log with a bad sector is renamed, and its validator recovers as from a lost disk. That is done only while a quorum of the others votes.
- An index is built again, in a new file, from the records whose marks were lost. That is done only if each damaged one leads to a sound one, since a mark may be the only way past it.
- Patches, checks, refills, landmarks and stamps go on in a second file, such as `patches.2.records`. Each start tries the first again. Lost notes are taken at their worst: a validator reads its archive back, and the log waits for a quorum.

**Cost.** One small write for each of the log's appends. A validator needs a `directory`. The server still stops if nobody has a copy, if the log can read none of its last 32 batches, if a crash came just before the count was noted,
or if an index is lost together with the last record, or the length of one. A disk may also refuse to append to a page that it cannot read.

**What remains.** A bad sector still stops a start if it is among the amendments, the handovers, or the log's records of rivals and rescues. A server that went on without those would have forgotten
who is in office. It would have to fetch them first, and there was no time to build that.

**Test.** Those in `crates/tidemark/tests/disks/sectors.rs`. `a_bad_sector_among_the_handovers_stops_no_start`, there, is expected to fail.
