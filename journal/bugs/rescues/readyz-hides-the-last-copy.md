# After a rescue, every validator passed `/readyz` while one had the only entries

**Status:** fixed.  **Found by:** a review of [an earlier fix](voting-hides-the-last-copy.md).

**How it showed.** Three of four disks were lost. After the rescue all four passed `/readyz` at once, and none counted among the f, however slowly the old entries were copied.

**Cause.** Only a validator that had sat out said `recovering` for scarce batches, and a rescue skips that.

**Fix.** That exception is gone. So while one disk has the only copy, some validator fails `/readyz`: the rescued ones if the holder runs, and the holder if it is down.
They give receipts meanwhile, and now also name the latest batch. `tidemark status` and a change of committee count them as voting, so that nobody is told to hold a second rescue.

**What was weighed.** They could also fail for as long as a holder is down. But a load balancer would then route to nobody, and keep out an observer's offer of the entries.
So they wait 15 s for a silent peer, and `tidemark status` remains the check before a disk is replaced.

**Cost.** After a rescue, routing by `/readyz` reaches only the holders until the history is copied. If the entries are lost, [a liar](../history/liar-keeps-a-disk-recovering.md),
or the first to set `without_entries`, keeps the others unready until they set it too.

**Test.** `rescued_disks_are_recovering_until_they_have_copied_the_only_entries`, in `crates/protocol/tests/eras/scarcity.rs`.
