# One lost disk destroyed anchored batches, and ended anchoring

**Status:** fixed.  **Found by:** a review, and then a tester on real processes.

**How it showed.** All four validators set `keep_epochs`, and the anchor log lost its disk. Then 40 of 59 anchored
batches were on no server. The log takes only its next batch, so it stayed at epoch 0, and nothing was attested again.

**Cause.** The validators and the log were each other's backup. A validator deleted a batch's header and results with
its entries, which left the log with the only copy.

**Fix.** A validator syncs those to `outlines` before it deletes a batch, and keeps them for good. A new disk, or a
folder that was pruned earlier, fetches them from the log, and is not `ready` without them.
[The design](../../keeping.md) has the options.

**Cost.** A validator that keeps less grows by about 90 kB an epoch at the rated load, or 240 GB a year. If the log has
already lost a batch that nobody keeps, such a validator stays `voting`.

**Test.** `an_emptied_log_regains_every_batch_although_all_keep_less_and_each_disk_was_replaced`, in
`crates/tidemark/tests/disks/pruning.rs`, and all of `crates/history/src/history/tests/outlines.rs`.

**What remains.** If one header is lost on every validator and in the log, an emptied log stops before it for good. The log could keep a placeholder, which it would treat as a damaged batch.
But it could not check the chain across that hole, nor pin a retired committee's batches before it, so it would need its operator's word. We have not built that.
`an_emptied_log_anchors_again_although_one_header_is_lost_everywhere`, in `crates/tidemark/tests/disks/logs.rs`, is expected to fail.
