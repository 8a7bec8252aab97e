# A liar could refuse a submission for good, or choose the reason

**Status:** fixed.  **Found by:** a review.

**How it showed.** With the others down, one liar's `revoked` was reported. Beside one honest `not_assigned`, f liars'
`revoked` won. The same went for amendments.

**Cause.** The clients counted final refusals of any code, and reported the commonest or the last.

**Fix.** A refusal is final only once f + 1 validators have given the same code.

**Cost.** If liars are among those asked, a bad submission costs some retries, and may end as unanswered.

**Test.** `liars_do_not_choose_why_a_submission_is_refused`, `a_liar_does_not_choose_why_an_amendment_is_refused` and
`one_liar_cannot_call_a_key_revoked_by_adding_a_retry_time`, in `crates/client/tests/hostile/one_word.rs`, and
`test_a_liar_does_not_choose_why_a_submission_is_refused`, in `clients/python/tests/test_one_liar_more.py`.
