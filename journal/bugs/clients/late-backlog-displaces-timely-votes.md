# After an outage, a fleet's late votes kept its timely ones from counting

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** With three validators of four back, about 100 of 1,200 timely votes got `over_quota` until their cutoff.

**Cause.** Since `faff3041` a fleet sends four epochs' late votes, which fill up to two lanes for a key. The timely vote spent its f + 1 free tries there, as if the mesh were in trouble.

**Fix.** Up to four refusals as `over_quota` do not count among those tries.

**Not chosen.** Sending one late epoch at a time would leave each vote until the last epoch of its window.

**Cost.** A key that is in debt everywhere asks four more validators. If copies of its late votes fill every live lane, the timely vote is still refused.

**Tests.** `votes_pass_over_the_lanes_that_their_keys_late_ones_have_filled`.
