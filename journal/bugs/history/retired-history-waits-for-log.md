# A new disk could not get a retired committee's batches from one peer while the anchor log was down

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Two of four validators kept everything. After a change of committee one of them replaced its disk, and stayed
without the old history until the log came back.

**Cause.** The [cure for planted batches](../handovers/retired-keys-plant-a-batch.md) wanted the log or f + 1 validators, and made no use
of the archive itself.

**Fix.** The batch at the end of a hole names its predecessor's hash, which vouches for a run that ends there.

**Cost.** The hole is then filled from its end, with a search and a volume for each answer. That is slow for large batches, until
the log returns.

**Test.** `one_peer_refills_a_new_disk_with_a_retired_committees_batches_while_the_log_is_down`, in
`crates/protocol/tests/eras/histories.rs`.
