# After the whole mesh had frozen, a crowd's member asked only two validators

**Status:** fixed.  **Found by:** an independent test of the crowd's rules.

**How it showed.** Seven validators were frozen for 14 s. Five returned 9 s before a cutoff, and two stayed frozen behind proxies that answered pings. A tenth of that epoch's votes did not count.
Behind gateways of `428e5a6f`, an outage of three was enough to lose 5%. Before [the crowd's new rule](../../one-call.md), all counted.

**Cause.** A round in which most are silent shows an overload, and the client then asked only two. It stayed with whoever had given signs, so both could be faulty.

**Fix.** A validator that only gives signs until the round's end may be a liar, so the client then asks f + 1.

**Test.** `tests/known/run member-asks-only-two-after-a-freeze`, and `after_all_were_silent_eight_that_only_give_signs_make_no_vote_late`.

The TypeScript client had the same bug, which we found by reading. Its test is "in a crowd, after the whole mesh has hung, f that still do make no vote late".
