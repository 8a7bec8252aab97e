# A newcomer on a very slow link cannot sign its handover

**Status:** open.  **Found by:** a tester's script, on real processes.

**How it showed.** Four newcomers reached the founders at 12 kB/s for each connection, with epochs of 500 ms. For 28 s, `amend sign` told one to let its validator catch up.
That happened in both runs at `0d18a2c8`, and not in one run each at `30db6329` and `93b99d11`. So the scene of [leavers who take the entries](leavers-take-the-entries.md) cannot reach its verdict.

**Cause.** Unknown. One guess is the further request that [an observer now makes](../freshness/ready-observer-refuses.md).

**Test.** None yet.
