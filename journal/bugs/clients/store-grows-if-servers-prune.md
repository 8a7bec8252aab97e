# A fleet's store grew without end if the servers kept fewer epochs than it did

**Status:** fixed.  **Found by:** a review.

**Cause.** A receipt is deleted only once a verified batch has honoured it. The fleet looked only when the receipt was due to go, and by then no server had the batch.

**Fix.** A fleet that has met with a deleted batch checks each later epoch as soon as the anchor log has settled it, and notes the verdict in its store.

**Not chosen.** To delete receipts unchecked would let a mesh hide a dropped vote by pruning. To check ahead from the start would have every fleet download every batch.

**Cost.** The receipts that were unchecked when that began may stay, so such a store levels off at up to twice its size. A full fleet still downloads one batch an epoch.

**Test.** `a_store_that_keeps_more_epochs_than_the_servers_stops_growing_but_keeps_its_evidence`.
