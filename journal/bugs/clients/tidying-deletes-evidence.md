# A fleet deleted a receipt whose promise a rescue then broke

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** `verify` called a copy of the receipt broken, and the store no longer had it.

**Cause.** Tidying believed a final batch that was not anchored. A review also found that it took a timeout for a lasting failure, and skipped that epoch.

**Fix.** An epoch is thinned out only once the log has its whole late window. Only a failure for good skips one.

**Cost.** The store grows while the log is down. A client that began from one validator's URL believes the log that this validator named.

**Tests.** `a_full_store_keeps_the_receipts_whose_batches_are_not_anchored`.
