# Entries were lost when each disk was replaced as soon as the one before it said `voting`

**Status:** fixed.  **Found by:** a review.

**How it showed.** Old batches were slow to arrive. Four disks were replaced in turn, each once the last no longer counted as
faulty, and no copy of the old entries was left.

**Cause.** A validator said `voting` after sitting out, however few others had the batches that it still lacked.

**Fix.** Heartbeats say from which epoch their sender holds everything. A validator that has lost its disk goes on saying
`recovering` while it lacks a batch that a peer may hold and at most f say they do. It votes meanwhile: if it did not, a liar
could keep it out for good by claiming batches that nobody has.

**Cost.** Eight bytes in each heartbeat. Where at most f others keep everything, a new disk that keeps everything fails `/readyz`
until it has fetched that. If the batches are gone and a peer is down or claims them, it does so until its operator sets
`keep_epochs`.
[A peer that is down no longer does that](new-disk-unready-while-a-peer-is-down.md).

**Test.** `entries_survive_when_each_disk_is_replaced_once_the_one_before_it_no_longer_counts_as_faulty` and
`a_new_disk_that_lacks_scarce_batches_still_votes`, in `crates/protocol/tests/eras/histories.rs`.
