# Without its block's time, a slow run voted in the next epoch

**Status:** fixed.  **Found by:** a review.

**How it showed.** `submit` without `--block-time`, or Python without `block_time`, was called after the cutoff. Its hash counted in the next epoch, and
[the next block's was refused](epoch-from-the-clock-makes-conflicts.md).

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

**A wrong turn.** We first kept the default, because demanding the time (`b84ea7de`) failed 18 of the Python package's 262 tests, and would stop every program that relied on it.
But such a program stops at its first vote, with a message that says what to add, whereas the default gave wrong results in silence.

**Fix.** The command, and Python's submitters and fleets, demand the block's time or the epoch, as Rust, TypeScript and vote lines always have. Every example takes the time before the work.

**Cost.** A caller that gave neither must add one. We cannot tell if it gives a wrong time, such as that at which its work ended.

**Tests.** `a_slow_run_votes_in_its_blocks_epoch_and_signs_nothing_if_it_is_not_told_the_time` and `test_nothing_is_signed_without_a_blocks_time_or_an_epoch`.
