# A relay's tip froze far below its limit

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Gas cost 33 gwei with the going tip, and the limit was 50. The second bid had a ceiling of 50 and a tip of 1.25, and nothing was mined in 90 blocks.

**Cause.** A replacement must raise both fees by a tenth, and the ceiling ran out first.

**Fix.** The ceiling rises only as it must, and a first bid leaves room for another. A bid that nothing could replace offers the whole limit as its tip.
Offering only what the limit leaves above the base fee would freeze again if that fee fell and tips rose.

**Cost.** A last bid pays `--max-fee` in full: 50 gwei in that scene. So does a first bid while gas costs over ten elevenths of the limit.
At first it [made that bid needlessly](relay-tips-its-whole-cap.md).

**Test.** `bids_reach_any_tip_that_the_cap_leaves_room_for_however_the_base_fee_has_moved`, and `tests/known/relay-tip-frozen-at-cap.js`.
