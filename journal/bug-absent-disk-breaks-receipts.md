# A rescue without the rest breaks the receipts that only an absent operator's disk holds

**Status:** open.  **Found by:** the outside check.

**How it showed.** Three operators lost their disks, and rescued the mesh without the fourth. When the fourth came back, its
disk held about 250 submissions with receipts, and none of them was ever listed.

**Cause.** The others cannot list what they do not have, and the batches that the receipts name are then final without it.
The validator that comes back drops its parcels of those epochs.

**What was tried.** An operator who signs now [leaves such submissions with the anchor log](bug-late-disk-breaks-receipts.md).
For one who does not, no fix has been built. Nothing can change the final batches, so those receipts' deadlines are missed
whatever we do. But a validator that returns within `late_window` epochs could send its submissions again, to be listed as late.

**Cost.** `rescue submit` refuses to go on without every operator, unless it is given `--without-the-rest`.

**Test.** `a_submission_that_only_an_absent_operators_disk_kept_is_listed_once_that_returns`, in
`crates/protocol/tests/eras/aftermath.rs`, is expected to fail.
