# One bad block can take the anchor log back further than validators keep batches for it

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** The log was stopped with 32 batches, and 4 kB were zeroed across batches 13 to 16. Its first start failed, and its second cut it back to 13.
Validators that keep everything then refill it. But all four had `keep_epochs = 20`, and had by then deleted what came before the log's last 16. So the
log stayed `behind` for good, and anchored nothing more.

**Cause.** The index has a mark at every sixteenth batch, and damage after the last mark is taken for a torn append. The first start cuts back to that mark
and drops it, and then cannot read the last batch, whose hash it needs. The second start therefore cuts into the sixteen before.

**Fix.** The archive keeps its last mark even if that mark's own record is cut off, so no later start cuts before it. The log starts although its last batch is
damaged. It checks the eras against the last batch that it can read, and takes the next batch on its signatures, after the usual roll call. That batch names
the damaged one's hash, so validators can then mend it. No format has changed.

**Cost.** Until that next batch comes, the log takes [no rescue](../rescues/damaged-last-batch-blocks-a-rescue.md) and no copy of the damaged batch. It did not check that one batch's link, and so
[could go on with a rival history](../rescues/log-anchors-another-history.md). The damaged
batches themselves were still lost if no server had kept them, until validators came to [keep every header and its results](../history/rot-in-the-log-outlasts-the-copies.md).

**Test.** `one_bad_block_never_takes_the_log_back_further_than_validators_keep_batches_for_it` and
`a_rival_history_that_follows_a_damaged_last_batch_is_recorded_and_mends_nothing`, in `crates/anchor/tests/anchor_log/durability.rs`, and
`damage_across_the_last_mark_cuts_nothing_before_it_however_often_the_archive_is_opened`, in `crates/store/tests/store/archive.rs`.
