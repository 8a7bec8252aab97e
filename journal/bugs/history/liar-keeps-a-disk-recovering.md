# A liar that claims batches which nobody has kept a new disk `recovering`

**Status:** fixed.  **Found by:** a review.

**How it shows.** A new disk wants old batches that nobody has any more. One peer's heartbeats claim them. The validator then says `recovering`, and fails `/readyz`, for as long as that goes on.

**Cause.** It [counts among the f](disks-replaced-in-turn.md) while a peer may have the last copy of something that it lacks.

**A failed try.** `588fecef`, on the branch `attempt/liar-keeps-a-disk-recovering`, stopped believing a claim once every source had failed to give the batch. That beat the liar, and lost entries in
`entries_survive_when_each_disk_is_replaced_once_the_one_before_it_no_longer_counts_as_faulty`.

We then called it incurable, since an honest last holder whose batches are slow to arrive sends just what a liar does. That is true only of a liar that stays silent, and a silent peer was already awaited for a limited time.

**Fix.** A peer that refuses a batch which it claims is no longer believed about that one or any before it. And a stretch of history stops counting as scarce once every source has been asked for it in vain for two minutes,
while a quorum was heard. That covers a liar that answers nothing, and a holder that has died since it last spoke. The search goes on, and the validator says `recovering` again as soon as some of that stretch arrives.

We weighed a proof of possession in the heartbeat: one entry of the claimed batch, chosen by the new disk. A liar that keeps the batches and withholds them passes that, so the time limit is needed either way.

**Cost.** One more timer. An honest last holder that cannot deliver one answer in two minutes, while its votes get through, counts as down. `tidemark status` still shows that too few keep everything.

**Test.** `a_claim_of_batches_that_nobody_has_does_not_keep_a_new_disk_recovering` and `nor_does_one_whose_maker_answers_no_request_for_them_or_has_since_died`, in `crates/protocol/tests/eras/scarcity.rs`.
