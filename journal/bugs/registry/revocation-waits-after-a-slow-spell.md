# After a slow spell, a revoked key votes on for many epochs

**Status:** open.  **Found by:** an independent test of slow agreements, on real processes.

**How it showed.** With epochs of 1 s, links took 1.2 s for 25 epochs, and were then quick again. Once the mesh had caught up, `registry apply` revoked a key.
That was in force 18 epochs later, and the key still got a receipt after 7. Without the spell it took 4.

**The promise.** [An amendment is in force three or four epochs after the command](../../../docs/registry.md).

**Cause.** The backlog's batches are final in a rush, and each keeps the schedule wide, so it then reaches that far into the future. An open epoch's registry never changes, although nobody takes part in it yet.

It is [the price of counting votes in a slow spell](../../open-epochs.md#what-it-costs). A narrower margin would save a third of the wait at most, and was not tried.

**Test.** `tests/known/run revocation-waits-after-a-slow-spell`.
