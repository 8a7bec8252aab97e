# `verify` spoke of a bad proof when no validator could tell, and `--wait` gave up in an outage

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** On a good receipt whose entries nobody had, or during an outage, it said that the proof does not
cover what was asked. `--wait` ended if all validators restarted.

**Cause.** The fate `unknown` was treated as a proof that fails, and any error ended the wait.

**Fix.** If validators cannot tell, the receipt is pending. If the log shows that its batch is anchored, the error says
that nobody has the entries. `--wait` goes on while servers are out of reach, and says so once.

**Cost.** With wrong URLs, `--wait` waits until it is interrupted.

**Test.** `a_receipt_whose_entries_nobody_has_is_said_to_be_that_whatever_a_liar_says` and
`a_receipt_is_pending_and_not_invalid_while_no_server_can_tell`, in `crates/client/tests/hostile/one_word.rs`, and
`waiting_for_a_receipt_outlasts_a_restart_of_every_server`, in `crates/tidemark/tests/operators/wrong_answers.rs`.
