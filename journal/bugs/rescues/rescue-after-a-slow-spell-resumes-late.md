# A rescue just after a slow spell gives no receipts for many epochs

**Status:** open.  **Found by:** an independent test of slow agreements, on real processes.

**How it showed.** With epochs of 1 s, links took 1.2 s for 25 epochs, and were then quick again. The mesh caught up, lost two of four disks and was rescued at once.
It reopened 17 or 18 epochs, and receipts resumed 14.5 and 15.8 epochs after the stop. Without the spell it took 1.4.

**The promise.** D67: receipts resume at most `window` + 1 epochs after the mesh stopped.

**Cause.** A rescue reopens every epoch of the last anchored schedule, which after a slow spell reaches far into the future. Nobody packs in those, and they are given up.

It is [the price of counting votes in a slow spell](../../open-epochs.md#what-it-costs). A narrower margin would save a third of the wait at most, and was not tried. Nor was letting a reopened epoch that has not begun take votes, which could cure it.

**Test.** `tests/known/run rescue-after-a-slow-spell-resumes-late`.
