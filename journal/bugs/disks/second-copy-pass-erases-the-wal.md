# A folder that was copied in two passes had its sound write-ahead log deleted

**Status:** fixed.  **Found by:** an independent test of the operator's tools.

**How it showed.** Four validators were copied while they ran, stopped, and copied again to the same place, as anyone would move gigabytes.
Every file was there, whole. Each validator then deleted the segments with its open epochs, and all stayed `recovering`.

**Cause.** The first pass had left a segment that was pruned before the second. The log was read from its lowest segment, the gap after that
counted as damage, and everything after damage was deleted.

**Fix.** Every frame already says where the log begins. `Wal::open` takes that from the newest sound frame, and ignores the segments before it.
It does so only if `journal.end` shows that the log has got that far, since a log that began afresh may have stray *later* segments.
And whatever real damage cuts off is first copied to `journal.damaged-N`, because it may hold the last copy of a receipted parcel.

**Cost.** A start reads the newest segment twice. After damage, the copy takes as much room as the log, until the operator deletes it.

**Test.** `a_log_that_was_copied_in_two_passes_is_whole` and `what_damage_cuts_off_is_kept_beside_the_log`, in `crates/store/tests/store/wal.rs`.
