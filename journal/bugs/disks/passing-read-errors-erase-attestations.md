# Read errors that pass can make a validator overwrite a retired key's attestations

**Status:** open, though narrowed.  **Found by:** a tester on real processes.

**How it showed.** After a handover, with the old shares erased, reads of `attestations` failed for 8 s at all four validators. Afterwards none had any of the old key's 21 attestations,
not even the handover's, and all said `ready`. `30db6329` does the same.

**Cause.** A sector that keeps failing reads as empty, and an empty slot is filled with a mark that it is unsigned.

**What was tried.** A sector is now given up only [while the file around it can be read](passing-read-errors-erase-the-archive.md). By reading, that ends the tester's scene, which has not been run again.
Up to 16 sectors that fail for over a second can still be overwritten. The cure is to write only a whole signature over an unreadable slot.

**Cost.** Peers that have those attestations give them back. If none has, they cannot be made again.

**Test.** None yet.
