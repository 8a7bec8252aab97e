# An overload that took only keys' later votes troubled no epoch

**Status:** the wrong answer is fixed. Those votes still do not count.  **Found by:** an independent test of the core.

**How it showed.** With no fault and default limits, 14,000 keys each voted on 3 projects early in the epoch, and on 48 more 3.5 s before its cutoff. 72% counted, the epoch was calm, and 3,495 projects got a minority's hash.

**Cause.** A key's votes beyond its first five get only spare room, so that a few keys cannot delay everyone. We had also ruled that their fate is no [sign of strain](../../signs-of-strain.md), so that one greedy key could not take results away.
But when every key has many votes, most of the load is such votes.

**Fix.** One key's later votes are still no sign. They are when a second key's wait as long, or are turned out in the same epoch.
Two is the least number that keeps the old guarantee. With the default quota, two keys cannot fill the spare room, so it takes hundreds to strain an epoch, as before.

**Cost.** An epoch in which two keys' later votes wait 1.5 s in its last quarter is strained, even if all are packed in the end.

**What is left.** Later votes get half a tail in each round trip, so a late wave of them is partly refused although the machines have room.

**Tests.** `two_submitters_votes_beyond_their_first_few_are_a_sign`, and `tests/known/run later-votes-hide-an-overload`.

**Expected failure.** `and_so_is_the_same_wave_of_keys_later_votes` shows what is still open.
