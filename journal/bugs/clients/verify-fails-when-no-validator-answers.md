# `verify` exited with 1 on a good receipt when no validator answered

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** The validators were killed, and `tidemark verify` was given a receipt that had been kept. It exited with 1, as for a broken promise.
[The reference](../../../docs/reference.md) promises 3 if no server can tell.

**Cause.** Only `--wait` told an error that may pass from one that will not.

**Fix.** Without `--wait`, such an error gives "Cannot tell" and status 3. The reason goes to standard error.

**Cost.** None.

**Test.** `a_good_receipt_is_pending_and_not_a_failure_while_no_validator_answers`, in `crates/tidemark/tests/operators/wrong_answers.rs`.
