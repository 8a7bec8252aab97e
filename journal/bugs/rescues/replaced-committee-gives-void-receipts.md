# A committee that a rescue has replaced gives void receipts until it hears the anchor log or the rescued mesh

**Status:** open.  **Found by:** the outside check.

**How it showed.** A handover to four newcomers never reached the log. The old committee lost its disks and rescued the
mesh. The newcomers could not reach the log, and gave 69 receipts that nobody honoured.

**Cause.** Nobody tells them of the rescue.

**What was tried.** They now [stop once they hear the rescued mesh](replaced-committee-ignores-the-old-one.md). Before that, no fix is
possible. Take two runs. In the first, the log crashes just before the handover, and the old committee crashes after its last batch. In the
second, the log is only cut off from the newcomers, and the old committee stops in order to sign a rescue. The newcomers receive exactly the same
in both, so they do the same. The first run has only crashes, and a quorum of the present committee is up, so promise 5 has them give receipts. So they
give them in the second too.

A rule that a new committee gives no receipt until it has seen its handover anchored, or while it hears the old committee, chooses the other
side. It stops the mesh in the first run, to guard against the second, which also takes more than f lost disks and operators who override a refusal.
`4581f166`, on the branch `attempt/late-orphans`, has that rule. The void receipt is gone there, but `it_stops_once_it_hears_that_the_old_committee_has_gone_on` fails, since a log that is down now stops receipts.

Signers could also need the newcomers' consent. They [do already](rescue-cannot-give-up-a-handover.md), once the log has been shown the handover. If every copy in reach is lost, nobody can tell whose consent to ask.

**Cost.** `rescue sign` refuses such a rescue, and says that the new committee may be running. Operators must stop that committee, or let it
reach the log, before they give its batches up.

**Test.** `a_committee_that_a_rescue_replaced_gives_no_receipt_although_it_cannot_reach_the_log`, in
`crates/protocol/tests/eras/aftermath.rs`, is expected to fail.
