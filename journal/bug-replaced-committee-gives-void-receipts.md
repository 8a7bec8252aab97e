# A committee that a rescue has replaced gives void receipts until it hears the anchor log

**Status:** open.  **Found by:** the outside check.

**How it showed.** A handover to four newcomers never reached the log. The old committee lost its disks and rescued the
mesh. The newcomers could not reach the log, and gave 69 receipts that nobody honoured.

**Cause.** Nobody whom the newcomers can trust tells them of the rescue.

**What was tried.** `rescue sign` now refuses such a rescue, and says that the new committee may be running, unless the
operator gives its batches up. A committee that shares f + 1 members with the rescued one learns from them. For one that
shares fewer, no fix is possible. It sees exactly what it would see if the log were down and someone held the retired
keys, and then it must go on. If it stopped whenever the log was out of reach, every outage of the log would stop the
mesh.

**Cost.** Operators must stop the new committee, or let it reach the log, before they give its batches up.

**Test.** `a_committee_that_a_rescue_replaced_gives_no_receipt_although_it_cannot_reach_the_log`, in
`crates/protocol/tests/eras/aftermath.rs`, is expected to fail.
