# An anchor log that was put back from a snapshot, out of the validators' reach, denied later batches

**Status:** fixed.  **Found by:** a review.

**How it showed.** The log started on an older state of its own files, and heard no validator for 3 s. It then said that it
was ready, and answered `not_final` for batches that it had once anchored.

**Cause.** Nothing on the disk tells a snapshot from the disk as the log left it, and the log trusted [its own folder](stale-anchor-log.md).

**Fix.** Only a quorum's answers make the log ready, whatever its folder. On its own folder it still took batches after 3 s, and a
rescue, which [was a bug too](../rescues/snapshot-of-the-log-misses-a-rescue.md).

**Cost.** A log that restarts while no quorum can reach it stays `behind` until one does. It serves its batches, but fails `/readyz`, and
gives neither the latest batch nor the registry. Validators and observers that have no quorum then name no latest batch either.
Clients look names up by the log's last header instead.

**Test.** `a_log_from_a_snapshot_denies_nothing_although_it_hears_no_validator`, in
`crates/anchor/tests/anchor_log/roll_calls.rs`.
