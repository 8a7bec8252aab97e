# A batch that took over 8 s to upload was never anchored, and nor was any after it

**Status:** fixed.  **Found by:** a review.

**How it showed.** A batch with 100,000 results was offered over a link of 400 kB a second. Every try timed out.

**Cause.** Each request had 8 s at the sender and 10 s at the log, whatever its size. [Validators halve their offers](../stalls/narrow-link-to-log.md),
but not to less than one batch.

**Fix.** Both ends allow 10 s more for each MiB. The log does so only as the bytes arrive.

**Cost.** A slow sender can keep a large request open at the log for longer, within the same bound on memory. A batch of over 800 kB still
needs 100 kB a second.

**Test.** `so_is_one_that_needs_a_single_batch_which_takes_longer_than_any_other_request_may`, in `crates/tidemark/tests/disks/narrow.rs`.
