# A restored quorum that could not reach the log made second batches

**Status:** fixed for copies of files.  **Found by:** the outside check.

**How it showed.** Machines went back to backups, key folders and all. With those who slept since, and liars, they were a quorum. They made rival batches and void receipts until they heard the log.

**Cause.** Nothing that they held or heard was later than the backups, and they did not look whether their files were copies.

**Fix.** The key folder got a stamp, and [a copy waited](../../copies.md) for a quorum of others or for the log. That [was not enough](restored-quorum-passes-for-intact.md).

**Our wrong guess.** We called this impossible to cure, and its test gave the validators nothing to go by, so no correct program could have passed.
That holds only for [block snapshots](../../what-cannot-be-known.md#restored-machines).

**Cost.** A moved validator counts among the f until it has heard the log or a quorum.

**Test.** `restored_machines_make_no_rival_although_the_log_is_down`, in `crates/protocol/tests/eras/copies.rs`, and `crates/tidemark/tests/disks/copies.rs`.
`block_snapshots_make_no_rival_although_the_log_is_down` shows the limit, and is expected to fail.
