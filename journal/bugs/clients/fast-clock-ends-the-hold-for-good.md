# A worker with a fast clock gives a vote up before its epoch

**Status:** open.  **Found by:** an independent test of gateways, voting clients and orders.

**How it showed.** With a clock that was 35 s or 75 s fast, the command, a fleet and TypeScript all lost a vote to an outage that ended before its epoch. At 75 s, the fleet and TypeScript also lost the vote of a key that was about to come into force.

**Cause.** `send_when_due` in `holding.rs`, `insist` in `holding.ts` and the fleet ask only the worker's own clock whether the epoch has begun. And the look-ups in the registry are outside the loop that tries again.

**What could close it.** Let no failure, of a look-up or of a send, be final while either our clock or the validators' says that the epoch has not begun. If no validator has told the time, keep trying for the longest hold. We have not built this.

**Test.** `tests/known/run fast-clock-ends-the-hold-for-good` is expected to fail. CI does not run it.
