# A rescue broke the receipts that an intact disk held, if that disk started late

**Status:** fixed.  **Found by:** the outside check.

**How it showed.** The one good disk signed first, and started six epochs after the rest. About 25 receipts that it had
acked were broken.

**Cause.** The others waited an epoch for its parcels, and then went on. They cannot wait for ever, since a liar may
sign and never start.

**Fix.** `rescue sign` gives the anchor log the disk's parcels of the open epochs. Each validator fetches them when it
starts in the rescue's era.

**Cost.** Two routes on the log, which keeps up to `window` epochs of parcels. That start waits for the log for an epoch
at most. At first the log kept one branch of a lane, which was [another bug](rival-parcel-at-the-log.md).

**Test.** `and_although_that_disk_only_signs_and_the_anchor_log_restarts`, in `crates/tidemark/tests/disks/rescue.rs`.
