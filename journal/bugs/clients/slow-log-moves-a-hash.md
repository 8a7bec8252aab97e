# A slow anchor log moved a hash into the next epoch

**Status:** fixed.  **Found by:** a review.

**How it showed.** With a log that hung, `tidemark submit` signed for a later epoch than the one in which it was run.
Python's `submit` did the same.

**Cause.** The clock was read after the names and eras had been looked up.

**Fix.** The caller [must give the time](clock-moves-a-vote.md), so no delay of ours can change the epoch.

**Cost.** Such a hash is now late, in place of a vote for the wrong epoch.

**Test.** `a_hash_is_signed_for_the_epoch_in_which_it_was_given_although_the_anchor_log_hangs`, in
`crates/tidemark/tests/operators/wrong_answers.rs`, and its twin in `clients/python/tests/test_one_liar.py`.
