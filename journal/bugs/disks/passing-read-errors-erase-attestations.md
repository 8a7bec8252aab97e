# Read errors that pass made a validator overwrite a retired key's attestations

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** After a handover, with the old shares erased, reads of `attestations` failed for 8 s at all four validators. Afterwards none had any of the old key's 21 attestations,
not even the handover's, and all said `ready`. `30db6329` does the same.

**Cause.** A sector that keeps failing reads as empty, and an empty slot is filled with a mark that it is unsigned.

**Fix.** A slot that cannot be read passes for unsigned, and only a whole signature or a gap is written over it. That still mends a bad sector.
Writing the file again before an erasure leaves out what read as zeros.

The first try, `109efad4`, gave a sector up only [while the file around it could be read](passing-read-errors-erase-the-archive.md). That left a few sectors, failing for over a second, to be overwritten.

**Cost.** One more read for each empty slot. A bad sector whose attestations no peer has is never mended, and its validator keeps that key's share.

**Test.** `tests/known/passing-read-errors-erase-attestations.py`.
