# A test of rescues passed only if its set-up ended within two epochs

**Status:** fixed.  **Found by:** test runs in which the test's own process was paused at random, for up to a second.

**How it showed.** `rescue submit` refused: "the key folders of validator-0, validator-2, validator-3 are older than the anchor log".

**Cause.** The test cuts the last batch from two disks, as if their validators had been killed before computing it. But it took *every* record of
a final batch from their key folders. A signer may trail the log by two batches, so that went unnoticed while the votes fell in epoch 0 or 1.
On a slower start they fall later, and the command is right to refuse.

**Fix.** The two key folders keep a record of the batches that their disks keep. The test now begins after epoch 2, so that it cannot pass in the old way.

**Cost.** The test takes 9 s longer. The programs are unchanged.

**Test.** `signers_pool_the_parcels_of_an_anchored_batch_that_none_of_them_can_compute_alone`, in `crates/tidemark/tests/disks/last_entries.rs`.
