# A committee that a rescue had replaced gave void receipts until it heard the anchor log or the rescued mesh

**Status:** fixed, unless the key folders' copies are lost too.  **Found by:** the outside check.

**How it showed.** A handover to four newcomers never reached the log. The old committee lost its disks and rescued the
mesh. The newcomers could not reach the log, and gave 69 receipts that nobody honoured.

**Cause.** Nobody tells them of the rescue.

**Fix.** A new committee gives no receipt until its handover is anchored or has a successor. A quorum of the old committee then [holds the handover in its key folders](../../held-batches.md).
A signer anchors it, and finds that it has no seat. So a committee that has given a receipt is not replaced.

**What was tried first.** The newcomers [stop once they hear the rescued mesh](replaced-committee-ignores-the-old-one.md). We argued that nothing more was
possible, and overlooked that the signers could keep the handover. If they have lost those copies too, the argument holds. Take two runs. In the first, the log crashes just before the handover, and the old committee crashes after its last batch. In the
second, the log is only cut off from the newcomers, and the old committee stops in order to sign a rescue. The newcomers receive exactly the same
in both, so they do the same. The first run has only crashes, and a quorum of the present committee is up, so promise 5 has them give receipts. So they
give them in the second too.

A rule that a new committee gives no receipt until it has seen its handover anchored, or while it hears the old committee, chooses the other
side. It stops the mesh in the first run, to guard against the second, which also takes more than f lost disks and operators who override a refusal.
`4581f166`, on the branch `attempt/late-orphans`, has that rule. The void receipt is gone there, but `it_stops_once_it_hears_that_the_old_committee_has_gone_on` fails, since a log that is down now stops receipts.

Signers could also need the newcomers' consent. They [do already](rescue-cannot-give-up-a-handover.md), once the log has been shown the handover. If every copy in reach is lost, nobody can tell whose consent to ask.

**Cost.** The old committee makes the successor about when the new era's first epoch begins, or earlier, so votes do not wait for it. Operators who use the last resort must stop the new committee first, and `rescue sign` says so.

**Test.** `a_new_committee_gives_no_receipt_while_a_rescue_could_undo_its_handover` and `the_old_committee_cannot_replace_one_that_has_given_receipts`, in `crates/protocol/tests/eras/holding.rs`.
`a_committee_that_a_rescue_replaced_gives_no_receipt_although_it_cannot_reach_the_log`, in `aftermath.rs`, also loses the key folders' copies, and is expected to fail.
