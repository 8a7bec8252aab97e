# After a sleep of under a second, a vote that was over 1 s late counted

**Status:** fixed.  **Found by:** the simulator, once its audit judged epochs without results too.

**How it showed.** In seed 2929, three of four machines slept for 735 ms across a cutoff. One then took a vote as timely that came 1,179 ms after it.

**Cause.** The mesh's clock follows a step of the wall clocks only after 1.5 s. A step of under a second did not count as a leap, so nothing allowed for it meanwhile.

**Fix.** A vote is overdue by the wall clock too, as far as that is at most 1 s ahead. Any step that leaves it further ahead is a leap, even if it took several sleeps.

**Cost.** A validator whose wall clock is a second fast calls a vote late that reaches its protocol just after the cutoff, where it might have counted.

**Test.** `nor_after_sleeps_that_are_each_too_short_to_be_a_leap`, in `crates/protocol/tests/counting/outages.rs`, and that seed in the simulator's sweep.
