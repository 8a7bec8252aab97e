# The mesh stops for good if too many newcomers lose their shares as they take office

**Status:** open.  **Found by:** a review.

**How it shows.** More than f of the next committee lose their disks and their shares after the last survey of them, and have no backup. The new era makes no batch.

**Cause.** A handover is final before its era begins, and only the new committee can then amend or rescue. That takes more than f faults in it.

**What was tried.** [Asking them first](handover-to-signers-that-are-down.md) narrows the time to a few seconds. A way back to the old committee would let two committees sign one epoch, and we have not built one.
The newcomers still have their keys, so a rescue that named a new coin could mend it. [A rescue's signed form](../../rescue.md#a-rescue-as-a-file) has no place for one, and we have not tried that.

**Test.** `the_mesh_outlasts_newcomers_who_lose_their_disks_and_shares_as_they_take_office`, in `crates/protocol/tests/eras/handovers.rs`, is expected to fail.
