# Read errors that passed in seconds made a validator store its history twice

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** For 4 s, every read of a running validator's batches failed. It fetched all 100 again, and kept them beside the sound ones.

**Cause.** One failed read starts [a read-back](damaged-disk-is-not-read-back.md), which ran at full speed through the same outage, and could condemn 40,000 batches a second.

**Fix.** While the disk fails reads far apart, the read-back takes one batch a second. It does not stop, since the damage may be real.

**Cost.** An outage still costs one batch's room for each second, and a long unreadable stretch is mended at that pace.
Our first try still stored some fifty outlines again, since mending one reads its neighbours. So that now waits 10 s for such a disk.

**Test.** `tests/known/passing-read-errors-double-the-disk.py`.
