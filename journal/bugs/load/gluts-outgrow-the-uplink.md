# At ten times the size, liars with long tails delay a batch by seconds

**Status:** fixed in the simulator, at the rated size on half the uplink.  **Found by:** the simulator.

**How it showed.** [At ten times the size](../../tails.md#what-is-left), liars that first earned long tails pushed the lag to 3.8 s, and only 85 to 98% of the votes were counted.

**Cause.** Leads are ten times as long there, and uplinks only five times as fast. The rated size on half its uplink has the same ratio, and a lag of 7.0 s.

That smaller run counts every timely vote, with clients that sign bundles and use the library's failover. About 2,000 requests are refused, and go elsewhere.
So the older losses may have been those of simpler clients. We have not shown that at the full size.

**Fix.** The holders' uplinks were full of copies, which timeouts had asked for. Now [none are asked for while answers are queueing](../../debts.md). In that smaller run the lag fell from 6.5 s to under 3 s.
We have not run it again at ten times the size.

**Test.** `liars_that_have_earned_long_tails_keep_the_lag_under_three_seconds_on_half_the_uplink`, in `crates/sim/tests/sim/intake.rs`.
