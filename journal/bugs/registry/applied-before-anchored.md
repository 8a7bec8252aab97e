# A change was reported as done while a rescue could still undo it

**Status:** fixed.  **Found by:** a review.

**How it showed.** With the anchor log down, `registry apply` revoked a key, warned, and exited with 0. A rescue then [undid that](../rescues/rescue-undoes-amendments.md).

**What was tried first.** In `e947f7d5`, the four commands that amend waited 15 s for the log, and then exited with 3. That broke every script which amends while the log is down,
as the released manual allows, and three of our own tests. It kept no amendment from being undone. We took it back.

**Fix.** The commands wait until the batch is anchored or has a successor, whose signers [all hold it](../../held-batches.md). If a rescue happens meanwhile, they fail, and ask to be repeated.

Clients now follow only settled batches, so that wait has usually passed by the time that they see the change.

**Cost.** One more epoch, only while the log is down.

**Test.** `without_the_anchor_log_no_command_claims_what_only_it_could_show`, in `crates/tidemark/tests/operators/verdicts.rs`.
