# An anchor log that was put back to the middle of a handover took forged last batches of the old committee

**Status:** fixed.  **Found by:** a review.

**How it showed.** A snapshot of the log's volume holds a handover, but not the batches that the old committee made after it. It is put back long
afterwards, and the new committee does not reach the log for 3 s. Someone with the old committee's keys offered other batches for those epochs, and the log took them.

**Cause.** Those batches need [no more than their signatures](retired-keys-fill-the-log.md) until the new committee has begun. So that a restart would not hold them up,
a log on its own folder took that committee's silence to mean that it had not.

**Fix.** Such a log now [takes nothing without a quorum](../rescues/snapshot-of-the-log-misses-a-rescue.md), here of the new committee, unless its operator says that the folder is no snapshot.

**Cost.** After a restart during a handover, anchoring waits for the new committee. It cannot wait for good while the mesh goes on: either a quorum of
that committee says that it has not begun, or one of them has the header that proves the old committee's last batches.

**Test.** `a_log_from_a_snapshot_of_a_handover_takes_no_last_batch_on_retired_signatures_alone`, in `crates/anchor/tests/anchor_log/retired.rs`.
