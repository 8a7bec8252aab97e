# A copy that survives a rescue in a parcel is listed a second time

**Status:** open.  **Found by:** a review.

**How it showed.** A submission was listed just before a rescue, and a parcel of a reopened epoch held it too. That
happens when it was packed twice at a cutoff, or when a liar packs it. It was listed again, as late. No result changed.

**Cause.** Batches after a rescue ignore the entries of those before it, since they may be lost, and all validators must
compute the same batch.

**What was tried.** If every validator waits for those entries, a mesh that has lost them never resumes. If only those
that have them drop the copy, the batches differ and none gets a quorum. If all claims from before the rescue are
dropped, receipts for late ones are broken. A cure would have each digest say whether its owner holds those batches, and
count only where they are on disk and can be served. That is not built.

**Cost.** A reader that counts late entries must drop repeats across a rescue.

**Test.** `nor_is_a_copy_that_survived_in_a_parcel_listed_again`, in `crates/protocol/tests/eras/aftermath.rs`, is
expected to fail.
