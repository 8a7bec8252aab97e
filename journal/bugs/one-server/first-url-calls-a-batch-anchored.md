# The validator that `verify` started from could have a batch called anchored

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** With the log dead, `verify --mesh URL` said that the anchored batch lists the submission.

**Cause.** That validator had named the log, and it named itself.

**Fix.** Such a verdict rests on the quorum's signatures alone, and says so.

**Cost.** To learn that a batch is anchored, use a `mesh.json`.

**Test.** `the_validator_that_a_client_starts_from_cannot_call_a_batch_anchored`, in
`crates/client/tests/hostile/one_word.rs`.
