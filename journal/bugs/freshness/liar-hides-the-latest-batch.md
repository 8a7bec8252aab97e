# One liar could pass off the batch before the latest as the latest

**Status:** fixed.  **Found by:** a review.

**How it showed.** With the anchor log down, the Rust client's `latest`, and so `tidemark batch`, gave batch 103 in the middle of epoch 105.
Three of the four validators had batch 104. The Python client has no such call.

**Cause.** The last two epochs' batches were taken from one server, since the newer is not final in an epoch's first moments.

**Fix.** Only the last epoch's is. For any other, every server is asked.

**Cost.** A read in an epoch's first moments asks every server for a header. A client that started from one URL waits for the batch then.

**Test.** `nor_the_batch_before_the_latest_while_the_log_is_down` and the next, in `crates/client/tests/hostile/one_word.rs`.
