# An anchor log that is put back from a snapshot, out of the validators' reach, denies later batches

**Status:** open.  **Found by:** a review.

**How it showed.** The log started on an older state of its own files, and heard no validator for 3 s. It then said that it
was ready, and answered `not_final` for batches that it had once anchored.

**Cause.** Nothing on the disk tells a snapshot from the disk as the log left it.

**What was tried.** [The roll call and the stamp](bug-stale-anchor-log.md) catch an empty folder, a copied one, and a snapshot
that validators can reach. What is left looks, to the log, exactly like a plain restart during an outage of the mesh. The only
cure is for every restart to wait for a quorum. Then a sound log would fail `/readyz` and name no latest batch all through
such an outage, when readers need it most, so that was not done.

**Cost.** After putting back a snapshot, the operator must run `touch LABEL` in the log's folder.

**Test.** `a_log_from_a_snapshot_denies_nothing_although_it_hears_no_validator`, in
`crates/anchor/tests/anchor_log/roll_calls.rs`.
