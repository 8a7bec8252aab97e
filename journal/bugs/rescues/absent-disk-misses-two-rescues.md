# A disk that was away for two rescues dropped its submissions, although it came back within their window

**Status:** fixed.  **Found by:** a review.

**How it showed.** The one good disk missed a rescue. The mesh finished the epoch of its receipts, and was at once rescued again. The disk
then came back in time to [have those submissions listed as late](absent-disk-breaks-receipts.md), and they never were.

**Cause.** A validator submitted again only the parcels of the epochs from the *last* rescue on. These were older than that.

**Fix.** It takes the parcels of every epoch that any rescue took from their era.

**Cost.** None.

**Test.** `and_so_it_is_if_that_disk_has_missed_two_rescues`, in `crates/protocol/tests/eras/aftermath.rs`.
