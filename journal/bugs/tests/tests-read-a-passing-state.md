# Two tests read a validator's state once, and could find it `behind` for a moment

**Status:** fixed.  **Found by:** test runs in which each server was paused at random, for up to half a second.

**How it showed.** A test expected `recovering`, and read `behind`.

**Cause.** A validator is `behind` whenever more than f others are two batches ahead of it. With epochs of 200 ms, one slow sync is enough.

**Fix.** The tests wait for a state other than `behind`, and judge that one. So `voting` or `ready` where it is wrong still fails at once.

**Cost.** None. The programs are unchanged.

**Test.** `a_new_disk_that_reaches_no_copy_of_the_outlines_counts_as_faulty_until_it_does` and
`with_every_disk_lost_a_rescue_gives_up_old_entries_only_when_told_to`, in `crates/tidemark/tests/disks/`.
