# A fleet can delete a receipt that it saved for a later run to report

**Status:** open.  **Found by:** a tester on real processes.

**How it shows.** A cut link leaves a counted vote [undecided](cut-off-fleet-fails-a-counted-vote.md), and the fleet later saves its receipt. It then runs until its store is full and every server has pruned that epoch.
The next run can say only that the vote "may have been counted".

**Cause.** Tidying deletes an honoured receipt although its vote is still in the outbox.

**What would fix it.** Tidying could spare those. It was found too late to change that safely, and no fix has been tried.

**Test.** `a_receipt_that_was_found_in_the_background_is_reported_after_tidying_and_pruning` is expected to fail.
