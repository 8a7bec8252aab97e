# A relay pays its whole limit after an endpoint has swallowed its transactions

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** For 70 blocks an endpoint took transactions, and passed none on. Then 16 postings paid 50 gwei, where `30db6329` paid 10.02.

**Cause.** Each raise lifts the ceiling by a tenth, and a bid that nothing could replace offers the whole limit as its tip. So the ninth raise takes the tip from 0.06 gwei to 40.

**Our wrong guess** was that the only choice was a lower last tip, which [can freeze](relay-tip-frozen-at-cap.md). The relay can also keep the last bid in hand.

**Fix.** It makes that bid only if the node refuses the present one as too low, or if that offers less than the going tip. That is the endpoint's suggestion,
or what three quarters of the gas paid in each of the last three blocks, if that is more.

**Cost.** If builders want a much higher tip than the endpoint suggests, and their blocks do not show it, the relay waits. One that is restarted may still
need its last bid to replace an earlier run's.

**Test.** "it offers its whole limit only if a lower bid is the reason why a transaction waits", in `contracts/test/relay.test.js`.
