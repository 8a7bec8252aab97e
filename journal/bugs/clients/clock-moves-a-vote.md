# Without its block's time, a slow run votes in the next epoch

**Status:** open, given up.  **Found by:** a review.

**How it shows.** `submit` without `--block-time`, or Python without `block_time`, is called after the cutoff. Its hash counts in the next epoch, and
[the next block's is refused](epoch-from-the-clock-makes-conflicts.md).

**Why no default can be right.** A slow run for the last block and a quick run for the new one can make the same call at the same moment, with the same history.
A hash does not say which block it is of. So any choice of epoch is wrong for one of them.

**What was tried.** That leaves refusing both. `b84ea7de` (`attempt/clock-moves-a-vote`) demands the time in Python, and 18 of the package's 262 tests then fail, as would the asyncio example of `30db6329`.
A program that votes promptly would lose every vote until it was edited. The easiest edit, `block_time=time.time()`, moves a slow vote just as before. So the documented default stays.

**Test.** `a_slow_run_votes_in_its_blocks_epoch_although_it_is_not_told_the_time` is expected to fail.
