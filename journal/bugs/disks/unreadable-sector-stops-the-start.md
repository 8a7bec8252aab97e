# One unreadable sector kept a server from starting

**Status:** fixed, in two steps.  **Found by:** a review, and then a tester on real processes.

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

That left the amendments, the handovers, the log's rivals and rescues, the stamps and the label. An independent test of the core found that one flipped bit in the label was enough. The second step:

- The label has a spare. It is used if the label cannot be read, is malformed, or is too like the spare to have been written for another owner.
- A file of handovers is renamed, and its sound part copied. The rest is learned again and verified, as after damage, and each start tries the old file too. The log has its spare handovers for that.
- Amendments, rivals and the count of rescues go on in a second file. A missing amendment is fetched by its hash.
- A stamp of the key folder or of the log is renamed, and its folder doubted. The data folder's stamp, and the key folder's batches, are renamed only while a quorum votes without this validator.
- A last batch that cannot be read is counted by its length, so it needs neither the seal nor the count that a power cut may have taken. A log of 32 batches or fewer no longer takes that for a disk that is away.

We weighed a checksum in the label, which cannot stand in for a sector that is gone, and taking any label that is one bit from the right one, which would open the next release's folders.

**Cost.** One small write for each of the log's appends, and one more read of the key folder's batches at a start. A validator needs a `directory`.

**What remains.** A server stops, and names the file, if that is its key, its genesis, its settings, its record of an upgrade, or the log's note that a rescue replaced its batches. So does a log that has no spare handovers and cannot read its own,
since it cannot know whom to ask. Two faults together can still stop a start: a power cut, and then a bad sector on the length of one of the last batches. A disk may also refuse to append to a page that it cannot read.

**Test.** Those in `crates/tidemark/tests/disks/sectors.rs`. Those in `every_file.rs`, beside it, damage each file of each kind of folder in turn.
