# A fast clock and a handover cost the command its vote

**Status:** fixed.  **Found by:** an independent test of gateways, voting clients and orders.

**How it showed.** A worker's clock was 25 s fast, and the committee changed while it held a vote. `submit --key` ended with "This validator is catching up", seven epochs before the vote's. A fleet and TypeScript got receipts.

**Cause.** We read this in the code, and did not trace it. The client asks the next committee too early, and its new member refuses each time as `recovering`. That becomes the commonest refusal, and `send_when_due` sends again only if the commonest is `too_early`. Python shares that code.

**Fix.** [One rule for wrong clocks](../../holding-votes.md#a-fast-clock). Any failure is tried again before the epoch, and a vote goes to its own epoch's committee if either clock says that it can still count.

**Tests.** `tests/known/run fast-clock-loses-a-vote-to-a-handover`.
