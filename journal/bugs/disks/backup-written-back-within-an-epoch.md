# A backup that is written back into the same files passes for the original, if it is under an epoch old

**Status:** open.  **Found by:** the design of [the stamps](../../moves.md).

**How it could show.** A quorum is backed up while it runs, and stops within an epoch. Each backup is then written into the very files from which it was made, as `cp` and `rsync --inplace` do.
The receipts of those last seconds are lost. Plain `rsync`, `tar` and a restore into another folder all show, since they replace files. Without times of birth, `rsync` does not.

**Cause.** No stamp was renewed meanwhile, and every file has its old birth and its old bytes. Only the times of change differ, as they do after a `chown`.

**What could close it.** Heeding those times would turn a `chown` into a lost disk. Renewing the stamp with every sync would triple the syncs before a receipt. We have built neither.

**Test.** `so_does_a_backup_that_is_written_into_the_same_files`, in `crates/store/tests/store/stamp.rs`, is expected to fail.
