# An old batch passed for the latest on the word of an anchor log that lagged

**Status:** fixed.  **Found by:** a review.

**How it showed.** With only the log in reach, the Rust client's `latest`, and so `tidemark batch`, gave batch 1 in epoch 105. The mesh may have gone on without the log.

**Cause.** [The log had stopped counting](lagging-log-counts-as-a-witness.md) as a witness that a batch is not final, but still counted as one that there is no later batch.

**Fix.** A batch from before the last epoch is the latest only if f + 1 validators, whom a header shows to be in office, have no later one.

**Cost.** While the validators are down, or the mesh is over two epochs and 20 s late, `tidemark batch` without an epoch gives an error. `tidemark status` shows how
far the log is, and a batch that is asked for by its number is still given.

**Test.** `an_old_batch_is_not_the_latest_on_the_word_of_a_log_that_may_lag`, in `crates/client/tests/hostile/one_word.rs`.
