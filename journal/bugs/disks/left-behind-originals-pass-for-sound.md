# An original passed for a sound disk, although a copy of it had voted since

**Status:** fixed, as far as any running server knows of the later batches.  **Found by:** an independent test of moves and restores.

**How it showed.** Each of four validators was started from a copy in turn, with no `tidemark move`. Each counted as a lost disk, and recovered. Later all the copies were lost in mid-epoch, and the originals were started.
A founder who had left still served the later batches. In twelve runs of thirteen the mesh stayed stopped, as it should. In one it went on with no rescue, and votes that had receipts were in no batch.

**Cause.** A [stamp](../../moves.md) is used up only in the folder that runs, so only its peers could tell an original that it was old. They were old too. Some answered before they had learned that,
and named a batch from long ago as the latest. The originals counted their sitting out from that batch, and the batches that they then fetched finished it at once.

**Fix.** The chain is a witness too. A validator that finds its own signature on its last batch, and cannot have made it on this disk, sits out until there has been a later one.
A quorum signed the last batch, so the rest cannot make another, and the mesh waits for the real disks or a rescue. The rule asks for no more than sound peers would, so one lost disk is back as soon as before.

We weighed a number for each disk, kept by the peers and the log. The peers already keep one, the incarnation, and here they have all forgotten it. The log would have needed a new record and a route.

**Cost.** None.

**What remains.** Originals that reach no server with the later batches are like [block snapshots](restored-quorum-signs-again.md): no byte that they can read says that they are old.
And a signature counts only in its own era, so it does not stop a new committee that has yet to make its first batch.

**Test.** `originals_that_were_left_behind_do_not_go_on_once_their_copies_have_voted`, in `crates/protocol/tests/eras/copies.rs`. It wins the race every time, unlike `tests/known/run left-behind-originals-pass-for-sound`.
