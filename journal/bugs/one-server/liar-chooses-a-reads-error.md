# A liar could choose the error of a read that no server could answer

**Status:** fixed.  **Found by:** a review.

**How it showed.** The honest servers gave different errors, or all said `recovering`. A liar answered last, with no retry time. The Rust client reported the
liar's error, on which `verify --wait` gives up.

**Cause.** A tie between kinds of error went to the last, and so did the choice within one kind. `outcomes` simply reported the last.

**Fix.** An error with a retry time is of another kind than one without. A kind that more than f servers gave comes first, and then one that says only "try again".

**Cost.** A true reason that only f servers give is hidden, while any other is down or busy.

**Test.** `a_liar_does_not_choose_the_error_of_a_read_by_answering_last`, in `crates/client/tests/hostile/one_word.rs`.
