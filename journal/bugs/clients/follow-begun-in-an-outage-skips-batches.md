# `batch --follow` skipped batches if it was started during an outage

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** The validators were killed at epoch 5, and came back at 45. A follower that was started at 9 began at 47.

**Cause.** It begins with the latest batch, and [the log's word alone no longer says which that is](../freshness/lagging-log-names-the-latest-batch.md). So it
waited until the mesh had caught up.

**Fix.** It begins with the last batch that a server shows. Our first fix did so only after 15 s, and so still skipped batches after a short outage.
Our second [skipped them if the log was down too](follow-skips-if-the-log-is-down-too.md), and [believed one liar](../one-server/follow-stuck-on-a-liars-old-batch.md).

**Cost.** If the only servers that answer lag or lie, it begins with older batches.

**Test.** `following_that_begins_while_the_validators_are_down_begins_with_the_logs_last_batch`, in `crates/tidemark/tests/operators/wrong_answers.rs`.
