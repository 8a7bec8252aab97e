# A gateway gave an old receipt for a vote that a batch listed

**Status:** fixed.  **Found by:** an independent check of clients' records.

**How it showed.** A vote that had been sent twice got its `acked` receipt again, where the validator gives a `listed` one.

**Cause.** The gateway kept repeats' receipts, whatever became final.

**Fix.** That cache is gone, and with it up to 200 MB that nobody was charged for. Keying it by the newest batch would have left a race with each batch.

**Cost.** Replays reach the validator, as fast as the gateway's limit on waste allows. The metric `submissions_total` has lost its verdict `replayed`.

**Test.** `a_vote_that_was_repeated_gets_a_listed_receipt_once_a_batch_lists_it`.
