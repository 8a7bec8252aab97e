# Forks that liars had left on honest disks could crowd a receipt's branch out of a rescue

**Status:** fixed.  **Found by:** a review.

**How it showed.** Eight liars need the acks of only nine honest validators. They gave each of the other eight another branch of each of their
lanes. After a rescue those 64 branches were reported, and a digest left out the one that had a receipt, although an honest disk had kept it.

**Cause.** A digest listed at most 3f [rivals](fork-breaks-receipt-in-rescue.md). That allowed for the forks that liars show after a rescue,
but not for those that they planted before it.

**Fix.** A digest lists every branch that is reported by a validator whose own lane has not forked. The limit has moved to the reader: it
fetches a digest's rivals on its owner's word only while it lacks at most 3f of them (or f²/4). Honest disks' branches come with their own digests.

**Cost.** A digest of a reopened epoch may list n·f rivals, which an older program would refuse.

**Test.** `the_branch_with_the_receipt_is_listed_however_many_forks_other_honest_disks_kept` and the three after it, in
`crates/protocol/src/epoch/survivors.rs`.
