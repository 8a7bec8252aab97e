# A validator that had lost its disk said that there were no handovers

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** While `recovering`, it answered `/v1/handovers` with an empty list, and a real amendment with `not_found`.

**Cause.** Only the anchor log asked itself whether it could vouch for an absence.

**Fix.** Validators and observers do too, and say `recovering` if they may be behind. Our own servers take that as "none that
it holds", so they can still catch up from one another while the mesh is paused.

**Cost.** An older observer takes no batches from an upgraded server that may be behind.

**Test.** `an_old_disk_does_not_say_that_there_is_no_handover_or_no_such_amendment`, in
`crates/node/src/api/tests/behind.rs`.
