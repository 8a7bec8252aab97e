# After a pause, a relay paid to post batches far older than `--catch-up`

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A relay with `--catch-up 5`, 150 ms from the mesh, was paused for 50 epochs. It then posted 15 old batches before the latest five.

**Cause.** [Our fix for old gaps](relay-blocked-by-old-gaps.md), which was never released, ended each turn of reading after 2 s. What had been read by then passed for the latest.

**Fix.** A relay that has not read to the end asks how much is left, and counts that among the latest. If that is all of them, it starts afresh from the present.

That question made each round longer. While the relay read back through a day's gaps, with epochs of 0.3 s, it once posted only 97 of 100 new batches in time, on a busy machine.
So it now reads older batches only when it has room to post them.

**Test.** "after a pause it posts nothing older than it is told to, however slowly it reads", in `contracts/test/relay.test.js`.
