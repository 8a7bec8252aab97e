# A change is reported as done while a rescue could still undo it

**Status:** not a bug by itself: it is part of [a rescue's undoing of amendments](../rescues/rescue-undoes-amendments.md).  **Found by:** a review.

**How it showed.** With the anchor log down, `registry apply` revokes a key, warns, and exits with 0.

**What was tried.** In `e947f7d5`, the four commands that amend waited 15 s for the log, and then exited with 3. That broke every script which amends while the log is down,
as the released manual allows, and three of our own tests. It kept no amendment from being undone. We took it back.

**Why the answer is right.** Status 0 says that a final batch has applied the change, which is true. Only a rescue that gives up final batches undoes that, as it does a receipt.

**Test.** `without_the_anchor_log_no_command_claims_what_only_it_could_show`, in `crates/tidemark/tests/operators/verdicts.rs`, checks the warning.
