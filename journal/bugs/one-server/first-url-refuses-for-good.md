# The validator that a client started from could call its key revoked

**Status:** fixed.  **Found by:** a review.

**How it showed.** A client that began with a liar's URL was told that a live key was revoked, or that an open project
was retired.

**Cause.** The liar supplied every URL, and so all f + 1 refusals.

**Fix.** Such a client reports a final refusal only if its own clock, or the registry that the last epoch's header
proves, bears it out. Otherwise the submission is unanswered.

**Cost.** It downloads the amendments after each such refusal. A key or a project that is added but not yet in force
gives it no answer, in place of a refusal.

**Test.** `the_validator_that_a_client_starts_from_can_give_only_a_true_reason_for_refusing`, in
`crates/client/tests/hostile/one_word.rs` and `clients/python/tests/test_one_liar_more.py`.
