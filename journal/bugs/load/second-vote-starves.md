# A submitter's second vote waited until the whole room had drained

**Status:** fixed.  **Found by:** the outside checker, and a tester on real processes.

**How it showed.** Behind a short lead, a bundle that asked for no wait took 4.9 to 6.8 s if its submitter had voted earlier in the epoch, and 0.44 s if not. This is why the scene `room` failed. We had blamed the bundles' size.

**Cause.** At every beat the packer put first those with the least in the lane, and the window kept calling in newcomers.

**Fix.** That sort is gone. Greedy submitters are already set aside before it. The same script now takes 0.46 s at most.

**Cost.** None was seen.

**Test.** `a_second_vote_is_not_overtaken_by_later_first_ones`, in `crates/protocol/src/epoch/tests/leftovers.rs`.
