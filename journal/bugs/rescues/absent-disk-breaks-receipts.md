# A validator that came back soon after a rescue dropped the submissions that only its disk held

**Status:** fixed.  **Found by:** the outside check.

**How it showed.** Three operators lost their disks, and rescued the mesh without the fourth. When the fourth came back, its
disk held about 250 submissions with receipts, and none of them was ever listed.

**Cause.** The others cannot list what they do not have, and the batches that the receipts name are then final without it.
The validator that came back dropped its parcels of those epochs.

**Fix.** A validator hands its own desk each such submission that no batch lists, and it is listed as late. The desk and the
batches drop repeats as they do for a client. The write-ahead log is not pruned until each has a new receipt, or is too old.
The old receipts' deadlines are still missed, since final batches cannot change. A disk that
[returns after `late_window`](absent-disk-returns-too-late.md) cannot help.

**Cost.** After a rescue each validator looks up the submissions of the reopened epochs once, and keeps its write-ahead log a
few epochs longer.

**Test.** `a_submission_that_only_an_absent_operators_disk_kept_is_listed_once_that_returns` and the test after it, in
`crates/protocol/tests/eras/aftermath.rs`.
