# A log that lagged and f validators could call a final batch not final

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** With the log cut off together with one validator of four, `tidemark batch 16` often said that epoch
16 was not final. With only a liar in reach, epoch 0 was the latest.

**Cause.** The log counted among the f + 1 who must say "not yet", though it may lag without being at fault. And
`latest` settled for whoever answered.

**Fix.** Only validators count. An old batch is the latest only if the log or f + 1 validators have no later one.
[The log's word was later dropped there too.](lagging-log-names-the-latest-batch.md)

**Cost.** With only the log in reach, asking for a future batch is an error, which says why.

**Test.** `a_log_that_lags_and_one_liar_cannot_call_a_final_batch_not_final` and the next, in
`crates/client/tests/hostile/one_word.rs`.
