# New disks that fetched a batch twice after a rescue listed its submissions again

**Status:** fixed.  **Found by:** the simulator, in one seed of 200,000.

**How it showed.** Two of four disks were lost. After the rescue both fetched every entry within a second, yet the first batch listed two
submissions a second time, as late. No result changed.

**Cause.** A seat goes on needing an old batch until it has decoded it. If the archive had stored the batch by then, the validator fetched it again, as one
that [only the seat needs](disks-one-batch-behind-list-again.md). It then took the archive's own copy to be hollow, although it had just put that there.
So too few digests [said that their owners kept the entries](survivor-listed-twice.md).

**Fix.** The follower remembers which batches from just before a rescue it has given to the archive, as it does those that it read at its start.

**Cost.** None.

**Test.** `a_second_copy_of_a_batch_that_it_has_just_fetched_does_not_make_it_doubt_the_first`, in `crates/protocol/src/follower/tests.rs`.
