# A relay pays its whole limit after an endpoint has swallowed its transactions

**Status:** open.  **Found by:** a tester on real processes.

**How it showed.** For 70 blocks an endpoint took transactions, and passed none on. Then 16 postings paid 50 gwei, where `30db6329` paid 10.02.

**Cause.** Each raise lifts the ceiling by a tenth, and a bid that nothing could replace offers the whole limit as its tip. So the ninth raise takes the tip from 0.06 gwei to 40.

**What was tried.** Nothing. Any lower last tip [can freeze](relay-tip-frozen-at-cap.md), which is worse.

**Cost.** Money, within `--max-fee`.

**Test.** `tests/known/run relay-tips-its-whole-cap` is expected to fail. CI does not run it.
