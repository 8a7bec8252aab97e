# A worker with a fast clock gives a vote up before its epoch

**Status:** fixed.  **Found by:** an independent test of gateways, voting clients and orders.

**How it showed.** With a clock that was 35 s or 75 s fast, the command, a fleet and TypeScript all lost a vote to an outage that ended before its epoch. At 75 s, the fleet and TypeScript also lost the vote of a key that was about to come into force.

**Cause.** `send_when_due` in `holding.rs`, `insist` in `holding.ts` and the fleet ask only the worker's own clock whether the epoch has begun. And the look-ups in the registry are outside the loop that tries again.

**Fix.** [One rule for wrong clocks](../../holding-votes.md#a-fast-clock): no failure, of a look-up or of a send, is final while either clock says that the epoch has not begun.

**Cost.** In a network with time to compute, a client that has heard no validator at all reports that only after the longest hold: the time to compute, two epochs and 15 s.

**Tests.** The cases with a fast clock in `tests/known/clients-vote-alike.py`, and `a_refusal_is_not_final_while_the_validators_say_that_the_epoch_has_not_begun`.
