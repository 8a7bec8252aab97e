# A copy that survived a rescue in a parcel was listed a second time

**Status:** fixed.  **Found by:** a review.

**How it showed.** A submission was listed just before a rescue, and a parcel of a reopened epoch held it too. That
happens when it was packed twice at a cutoff, or when a liar packs it. It was listed again, as late. No result changed.

**Cause.** Batches after a rescue ignored the entries of those before it, since they may be lost, and all validators must
compute the same batch.

**Fix.** Each digest now says whether its owner keeps those batches. If f + 1 of the agreed digests do, an honest validator
has them, so every validator fetches them and the batch leaves the copy out. Validators fetch those batches ahead of the older
history, and wait for them before they seal a reopened epoch, for as long as they wait for parcels. So one disk is enough. If
no running machine gives the entries of one of them in that time, the copy is still listed: dropping it unseen could break a receipt.

**Cost.** The format between validators is now 5. A rescue that has lost those entries resumes one epoch later, and at least 3 s.

**Test.** `nor_is_a_copy_that_survived_in_a_parcel_listed_again` and the four tests after it, in
`crates/protocol/tests/eras/aftermath.rs`.
