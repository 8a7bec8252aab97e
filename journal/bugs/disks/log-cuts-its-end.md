# One flipped bit near the end of the anchor log cost it up to 16 batches, which it then denied

**Status:** fixed.  **Found by:** a review.

**How it showed.** The log took the damage for a torn write, and cut off all that followed. It said that it was ready, and
validators with a small `keep_epochs` might already have deleted those batches.

**Cause.** Only every sixteenth record is marked as synced.

**Fix.** A log that has cut anything off is not ready until a quorum has answered its roll call. Validators keep the log's
last 16 batches, so that they can give them again.

**Cost.** Up to 16 more batches are kept while the log lags. After a torn write, the log's `/readyz` needs a quorum.

**Test.** `a_log_that_has_cut_off_a_damaged_end_denies_none_of_it`, in `crates/anchor/tests/anchor_log/roll_calls.rs`, and
`nor_is_a_batch_let_go_that_the_anchor_log_may_yet_cut_off`, in `crates/protocol/src/follower/tests.rs`.
