# Snapshots of whole machines revive an era that is over, where they cannot reach the anchor log

**Status:** fixed for copies of files.  **Found by:** the outside check.

**How it showed.** A retired committee was restored, key folders and all, where it could reach only itself. It made
second batches and void receipts. So did one restored machine with one sleeper and one liar.

**Cause.** Nothing on those machines, and nothing that they can hear, is later than the snapshot.

**Fix.** A validator waits a moment for the anchor log at each start, so the era stays over if the log is in reach. And a key folder that was
restored from files [knows that it is a copy](../../copies.md), and completes no quorum.

**The limit.** A block snapshot keeps its stamp. Take two runs. In the first, every machine loses power at the moment of the snapshot, and later a
quorum comes back while the log is still down. In the second, the mesh goes on, and that quorum is restored at the same later time. The machines
hold and hear exactly the same in both, clocks included, so they do the same. The first run has only crashes, so promise 5 has them resume. So they
resume in the second too.

Never starting without the log chooses the other side: every power cut would then last until the log is back. Doing so only after a long
absence does the same to every long outage, and lets a recent snapshot through. A signing key for each era does not help, since the snapshot has that too.

[One restored machine can be enough](../../what-cannot-be-known.md#restored-machines), with f sleepers and f liars.

**Cost.** A block snapshot must be started only where it reaches the anchor log. Readers who know the handover are not
fooled about the epochs after it.

**Test.** `nor_does_it_together_with_an_old_data_folder`, in `crates/protocol/tests/eras/aftermath.rs`. Beside it,
`nor_does_a_block_snapshot_of_both_folders` shows the limit, and is expected to fail.
