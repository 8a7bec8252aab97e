# Without its block's time, a slow run votes in the next epoch

**Status:** fixed for our own delays. For the caller's it is open, and given up.  **Found by:** a review.

**How it shows.** `submit` without `--block-time`, or Python without `block_time`, is called after the cutoff. Its hash counts in the next epoch, and
[the next block's is refused](epoch-from-the-clock-makes-conflicts.md).

**What is fixed.** No delay of ours moves a vote. The clock is read [before any server is asked](slow-log-moves-a-hash.md), and before `--file` is read and hashed, which takes seconds if it is large.
The test of that is `the_clock_is_read_before_the_file_is`.

**Why no default can be right.** The brief says only that snapshotters submit hashes for projects in each epoch. It does not limit how long a hash takes, or tie it to a block in any way that we could read.
Take a snapshotter that starts our program one second into epoch e + 1, with a hash h that nobody has yet submitted.

- In one run, h is of the block of epoch e, and took 13 s.
- In another, the snapshotter skipped that block. Here h is of the next, and took 1 s.

Arguments, clock, start of the process, files, earlier votes and all that the mesh knows can be the same in both. So any program does the same in both.
If it signs for e, for e + 1 or for both, one run has a vote in the wrong epoch. If it signs nothing, the second run loses a timely vote. Waiting to see in which epoch others vote for h does not help, since none need ever do so.

| other source of the time | whom it would fail |
|---|---|
| the start of the process | every Python program that votes twice, and a pipe that waits for the next block |
| the file's date | the README's first example, and any snapshot that has not changed |
| the epoch after the key's last vote | whoever skips a block, for ever after |

**What was tried.** Signing nothing at least gives no wrong result. `b84ea7de` (`attempt/clock-moves-a-vote`) demands the time in Python, and 18 of the package's 262 tests then fail, as would the asyncio example of `30db6329`.
A program that votes promptly would lose every vote until it was edited. The easiest edit, `block_time=time.time()`, moves a slow vote just as before. So the documented default stays.

**Test.** `a_slow_run_votes_in_its_blocks_epoch_although_it_is_not_told_the_time` is expected to fail.
