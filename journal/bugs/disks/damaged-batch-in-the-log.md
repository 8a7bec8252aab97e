# A damaged batch in the anchor log was never mended

**Status:** fixed.  **Found by:** the outside check.

**How it showed.** One byte of the log's disk was flipped. That batch stayed `unreadable`, although every validator had it.

**Cause.** The log took an offer only at its end. The only cure was to refill an empty folder, which fails once the validators have
deleted any batch.

**Fix.** The log's status names the batches that a read has found damaged, and whoever has them offers them again. The log takes a copy only
if the next batch names its hash, so not even a quorum's keys can swap it.

**Cost.** Each validator asks the log for its status once more every 2 s. The log's folder has a new store, `patches`. Damage that nobody
reads is not found, but [can now be mended](../history/rot-in-the-log-outlasts-the-copies.md) however late.

**Test.** `rot_in_the_anchor_logs_old_batches_is_mended_for_good`, in `crates/tidemark/tests/disks/damage.rs`, and
`a_damaged_batch_is_never_served_and_the_log_goes_on`, in `crates/anchor/tests/anchor_log/durability.rs`.
