# An original passes for a sound disk, although a copy of it has voted since

**Status:** open.  **Found by:** an independent test of moves and restores.

**How it showed.** Each of four validators was started from a copy in turn, with no `tidemark move`. Each counted as a lost disk, and recovered. Later all the copies were lost in mid-epoch, and the originals were started.
They fetched the later batches from a founder who had left, and went on with no rescue. Votes that the copies had given receipts for were in no batch.

**Cause.** A [stamp](../../moves.md) is used up only in the folder that runs. Nothing tells the original that a copy has voted with its key.

**What could close it.** A validator that recovers from a lost disk could give its new disk a number that its peers and the log keep. A disk with an earlier number would count as lost. We have not built this.
Until then, delete the original's data folder once a copy has started without a move.

**Test.** `tests/known/run left-behind-originals-pass-for-sound` is expected to fail. CI does not run it.
