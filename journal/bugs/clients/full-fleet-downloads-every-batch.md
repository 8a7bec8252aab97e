# A fleet with a full store downloaded 4 GB a day, however few keys it had

**Status:** fixed for fleets of up to 256 keys.  **Found by:** a review.

**Cause.** It deleted a receipt only after it had read the whole batch that honoured it.

**Fix.** A small fleet checks each epoch's receipts against the batch's [statement](../../statements.md#fleets), and its store keeps the verdict until the receipts are deleted.
For a large fleet the batch is the shorter proof, so that still reads it.

**Test.** `a_fleet_of_one_key_deletes_a_receipt_without_downloading_its_whole_batch`, and those beside it in `client/tests/many_keys/confirming.rs`.
