# Operators could sign a rescue again after it had happened, if the log was put back to before it

**Status:** fixed.  **Found by:** a review.

**How it showed.** The log and three data folders were restored. The same rescue was signed and taken again, and one epoch
had two batches that both verified.

**Cause.** The key folder recorded the same number for a rescue that was signed and for one that had happened.

**Fix.** Signing records one less than the rescue's era. The era itself is recorded only once the validator has entered it,
and `rescue sign` then refuses.

**Cost.** A key folder from before the rescue lacks the record, so back it up again after a rescue. [A server in reach](rescue-repeated-beside-its-proof.md) can make up for that.

**Test.** `nobody_signs_again_for_a_rescued_era_in_which_they_have_voted`, in `crates/tidemark/tests/disks/rewinds.rs`.
