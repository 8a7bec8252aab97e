# A large fleet with a fast clock loses votes to its own repeats

**Status:** fixed.  **Found by:** an independent test of gateways, voting clients and orders.

**How it showed.** A fleet of 5,000 keys gave three votes each in epochs of 6 s, with 30 s to compute, in a sound mesh. With a clock that was 35 s fast, about 60% of them counted, and under 40% in the worst epoch.
At 15 s fast, 92% counted. With a right clock all 90,000 counted, and with 1,000 keys none was lost either.

**Cause.** The hold ends by the later of the two clocks, and `send_when_due`, in `crates/client/src/holding.rs`, then sends every held vote again each second. The validators count that as wasted work,
and say `busy` to the votes that are due as well. The fleet gives those up, since by its own clock their late window is over.

**Fix.** [One rule for wrong clocks](../../holding-votes.md#a-fast-clock). Once f + 1 validators have said `too_early`, their retry times set the client's clock back, for votes only. With a clock 35 s fast, all 90,000 votes then counted.

**Tests.** `a_fast_clock_is_set_back_by_f_plus_one_refusals_and_sends_no_more_early_votes`, its twin in TypeScript, and `tests/known/run fast-clock-makes-a-fleet-flood-itself-out`.
