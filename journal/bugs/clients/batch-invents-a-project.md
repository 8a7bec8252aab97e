# `tidemark batch --project` showed a result for a project that does not exist

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Project 4242 of 10 had no consensus, with exit status 0.

**Cause.** The command had begun to build the proof from the whole batch, so no server judged the number.

**Fix.** It looks the number up first.

**Cost.** One more lookup, for a project that is not in the genesis.

**Test.** `a_project_that_does_not_exist_has_no_result`, in `crates/tidemark/tests/operators/wrong_answers.rs`.
