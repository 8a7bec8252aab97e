# The example contract could be moved back to an older epoch

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** After a majority had agreed on a hash of all zeros in epoch 3, `LatestSnapshot` took a proof of epoch 2.

**Cause.** It took a hash of zero to mean that nothing had been proved.

**Fix.** It keeps a flag, `isProved`.

**Cost.** None: the flag shares the epoch's slot.

**Test.** "the example does not go back after a hash of all zeros, even in epoch 0", in `contracts/test/reading.test.js`.
