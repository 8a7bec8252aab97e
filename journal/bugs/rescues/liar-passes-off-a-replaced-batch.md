# A liar can pass off a batch or a receipt that a rescue replaced

**Status:** open.  **Found by:** a review.

**How it shows.** It can do so for 20 s after the rescue, and for good to a reader who hears nobody honest. Both the Rust and the TypeScript client believe it.

**Cause.** The old signatures verify until the reader hears of the rescue, and it asks the log only every 20 s.

**Why it stays open.** A reader who hears nobody honest [sees what it would without a rescue](../../what-cannot-be-known.md#readers). The 20 s are our own choice.

**What was tried.** On the branch `attempt/ask-the-log-every-time` (`8204b8c2`), the Rust client asks the log before it believes anything. That closes the 20 s, if the log answers.
But each reply then costs a request to the log, and a log that hangs held up a receipt for 2 s, past its cutoff. Nine tests of submitting failed, most of them on the extra requests.
A batch that is read a moment before the rescue is replaced all the same. We have not tried asking each time only for old batches that the log was not seen to hold.

**What to do.** Read from the anchor log what must not be undone, or use `tidemark verify`.

**Test.** `a_liar_cannot_pass_off_a_replaced_batch_to_a_reader_who_hears_nobody_else` and `a_liar_cannot_pass_off_a_batch_that_was_replaced_a_moment_ago`, in `crates/client/tests/hostile/unknowable.rs`, are expected to fail.
