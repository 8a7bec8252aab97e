# One short pause made a crowd's votes go round twice, for good

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** The validator that packed a crowd's votes was paused once, for a second. Whenever it was first in line after that, two lanes carried every vote, even 23 epochs later.

**Cause.** A peer stays a suspect until f others have kept us waiting, and the desk never relied on a suspect's copy.

**Fix.** The desk relies on it again after 8 epochs. The list itself [still does not decay](../../liars-costs.md), so a suspect is still asked last, and is not chosen as a checker.

**Cost.** Once in 8 epochs, a liar can make the votes that borrow from its lane wait one timeout more.

**Test.** `a_lane_that_kept_us_waiting_long_ago_is_relied_on_again`, in `crates/protocol/src/epoch/tests/leftovers.rs`.
