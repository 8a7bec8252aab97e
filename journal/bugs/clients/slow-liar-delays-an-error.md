# A slow liar can keep a reader from its error for minutes

**Status:** open.  **Found by:** a review.

**How it shows.** No honest server has the batch, and a liar sends junk at 32 KiB/s. The read fails only once that reply ends or reaches its limit, which is ten minutes at most.
If an honest server has the batch, it is asked meanwhile, and the liar delays nothing. Python's calls end at their timeout.

**Cause.** A reply earns time for as long as it keeps coming, so that honest downloads end on slow links.

**Why we left it.** Until its last byte, the liar's reply looks like that of the only honest server that still has the batch, over a slow link. Any shorter limit would fail that
read every time. Only a reply that can be verified piece by piece would tell them apart, and we had no time to build one.

**Test.** `a_liar_that_trickles_junk_is_given_up_within_two_minutes` is expected to fail.
