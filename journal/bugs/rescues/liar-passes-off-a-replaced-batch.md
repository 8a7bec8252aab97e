# A liar could pass off a batch or a receipt that a rescue replaced

**Status:** fixed.  **Found by:** a review.

**How it showed.** It could do so for 20 s after the rescue, and for good to a reader who hears nobody honest. Both the Rust and the TypeScript client believed it.

**Cause.** The old signatures verify until the reader hears of the rescue, and it asks the log only every 20 s.

**What was tried.** On the branch `attempt/ask-the-log-every-time` (`8204b8c2`), the Rust client asks the log before it believes anything. That closes the 20 s, if the log answers.
But each reply then costs a request to the log, and a log that hangs held up a receipt for 2 s, past its cutoff. Nine tests of submitting failed, most of them on the extra requests.
A batch that is read a moment before the rescue is replaced all the same. We have not tried asking each time only for old batches that the log was not seen to hold.

**Fix.** A reader believes a header only once it is [settled](../../readers-and-rescues.md), by its attestation or a later header, and a rescue replaces no such batch. So it no longer matters whether the reader hears of the rescue. That page has the cost.

**What is left.** The last resort, after the key folders are lost too, can lose a settled batch, which a liar can still show. That was the true result, and the rescued mesh now [says nothing against it](../../given-up-epochs.md). Only a rescue by the last release, or a committee that goes on after its handover was lost, makes it a wrong answer. `nor_one_that_the_last_resort_replaced_although_it_was_settled` is expected to fail.

**Test.** `a_liar_cannot_pass_off_a_replaced_batch_to_a_reader_who_hears_nobody_else` and `a_liar_cannot_pass_off_a_batch_that_was_replaced_a_moment_ago`, in `crates/client/tests/hostile/unknowable.rs`.
