# Saved votes vanished after a minute's downtime

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A fleet that came back after the late window printed nothing, and exited with 0. Receipts that were saved just before a kill were never printed either.

**Cause.** Opening read only the rows of open epochs, and a row was removed before its report.

**Fix.** A vote stays in [the outbox](../../fleet-outbox.md) until its report is taken, however old it is.

**Cost.** A crash may repeat a report.

**Tests.** `a_vote_that_expired_while_the_fleet_was_down_is_reported_once`, `a_receipt_that_the_caller_had_not_dealt_with_is_reported_by_the_next_run`.
