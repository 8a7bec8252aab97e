# `amend submit` failed when it was run again

**Status:** fixed.  **Found by:** a review.

**How it showed.** It said that the amendment was applied already, and no longer named the epoch after which a leaver
may stop.

**Cause.** It judged the amendment against the era that the amendment had itself begun.

**Fix.** If a known era has the amendment's hash, it reports that era's first epoch.

**Cost.** None.

**Test.** `amend_submit_says_the_same_when_it_is_run_again`, in `crates/tidemark/tests/operators/wrong_answers.rs`.
