# After a rescue, a fleet answered with a void receipt

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A repeated line got the stored receipt, which `verify` called replaced, and no batch listed the vote.

**Cause.** Stored receipts were not verified.

**Fix.** The fleet asks for news of eras, verifies the receipt, and sends the vote again if that fails. The first try still kept a parcel's old acks when the same header was acked again, which the test showed.

**Cost.** A repeated line may wait some seconds for a silent log.

**Tests.** `a_stored_receipt_that_a_rescue_made_void_is_replaced`.
