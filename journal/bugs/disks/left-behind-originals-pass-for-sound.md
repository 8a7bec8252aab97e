# An original passes for a sound disk, although a copy of it has voted since

**Status:** open.  **Found by:** an independent test of moves and restores.

**How it showed.** Each of four validators was started from a copy in turn, with no `tidemark move`. Each counted as a lost disk, and recovered. Later all the copies were lost in mid-epoch, and the originals were started.
A founder who had left still served the later batches. In twelve runs of thirteen the mesh stayed stopped, as it should. In one it went on with no rescue, and votes that had receipts were in no batch.

**Cause.** A [stamp](../../moves.md) is used up only in the folder that runs. Nothing tells the original that a copy has voted with its key.
Why the mesh went on that once is not confirmed. We suspect that the stale peers answered first, and so set a goal for recovery that the fetched batches met.

**What could close it.** A validator that recovers from a lost disk could give its new disk a number that its peers and the log keep. A disk with an earlier number would count as lost. We have not built this.
Until then, delete the original's data folder once a copy has started without a move.

**Test.** `tests/known/run left-behind-originals-pass-for-sound` plays this, but fails only when it wins that race. The one failure came from an earlier form of the script. CI does not run it.
