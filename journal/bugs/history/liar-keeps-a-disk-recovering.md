# A liar that claims batches which nobody has can keep a new disk `recovering`

**Status:** open.  **Found by:** a review.

**How it shows.** A new disk wants old batches that nobody has any more. One peer's heartbeats claim them. The validator then says `recovering`, and fails `/readyz`, for as long as that goes on.

**Cause.** It [counts among the f](disks-replaced-in-turn.md) while a peer may have the last copy of something that it lacks.

**A failed try.** `588fecef`, on the branch `attempt/liar-keeps-a-disk-recovering`, stopped believing a claim once every source had failed to give the batch. That beat the liar, and lost entries in
`entries_survive_when_each_disk_is_replaced_once_the_one_before_it_no_longer_counts_as_faulty`.

**Why it is open.** An honest last holder whose batches are slow to arrive sends just what that liar does. Any rule that stops waiting for the one stops waiting for the other, and its disk may be the next to go.

**Cost.** The validator votes, gives receipts and answers readers meanwhile. Its operator ends the wait with `keep_epochs`, or after a rescue with `without_entries`.

**Test.** `a_claim_of_batches_that_nobody_has_does_not_keep_a_new_disk_recovering`, in `crates/protocol/tests/eras/scarcity.rs`, is expected to fail.
