# `batch --follow` ended if every server was down for a moment

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** It exited with 1 during a restart of the whole mesh, where Python's `follow` went on.

**Cause.** The command ended on any error, although the library's follower can be called again.

**Fix.** It says once that it is still waiting, and tries again each second. Only a rescue or a rival batch ends it.

**Cost.** With wrong URLs, it waits until it is interrupted.

**Test.** `following_batches_outlasts_a_restart_of_every_server`, in `crates/tidemark/tests/operators/wrong_answers.rs`.
