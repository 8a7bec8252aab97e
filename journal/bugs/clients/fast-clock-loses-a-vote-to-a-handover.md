# A fast clock and a handover cost the command its vote

**Status:** open.  **Found by:** an independent test of gateways, voting clients and orders.

**How it showed.** A worker's clock was 25 s fast, and the committee changed while it held a vote. `submit --key` ended with "This validator is catching up", seven epochs before the vote's. A fleet and TypeScript got receipts.

**Cause.** We read this in the code, and did not trace it. The client asks the next committee too early, and its new member refuses each time as `recovering`. That becomes the commonest refusal, and `send_when_due` sends again only if the commonest is `too_early`. Python shares that code.

**What could close it.** [The cure for a fast clock](fast-clock-ends-the-hold-for-good.md) would cover it. We have not built this.

**Test.** `tests/known/run fast-clock-loses-a-vote-to-a-handover` is expected to fail. CI does not run it.
