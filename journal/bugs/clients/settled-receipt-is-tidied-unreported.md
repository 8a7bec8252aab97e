# A fleet could delete a receipt that it had saved for a later run to report

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A cut link leaves a counted vote [undecided](cut-off-fleet-fails-a-counted-vote.md), and the fleet later saves its receipt. It then runs until its store is full and every server has pruned that epoch.
The next run can say only that the vote "may have been counted".

**Cause.** Tidying deleted an honoured receipt although its vote was still in the outbox.

**Fix.** It spares the receipt of a vote in the outbox that is undecided, or from an earlier run. Any other is reported from memory. A run after the report deletes it.

**Cost.** Each epoch that is tidied reads the outbox once.

**Test.** `a_receipt_that_was_found_in_the_background_is_reported_after_tidying_and_pruning`, in `crates/client/tests/many_keys/fleet.rs`.
