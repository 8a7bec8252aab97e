# A rescue undoes the amendments of the batches that it gives up

**Status:** open.  **Found by:** a review.

**How it shows.** A revoked key gets receipts again, and a number can pass to another key.

**Cause.** The rescued mesh starts from the registry of the log's last batch. A signer may still hold the amendment without its batch, but that has usually expired.

**Why it stays open.** If no copy is left, [nothing shows that there was an amendment](../../what-cannot-be-known.md#a-rescue-is-a-choice).

**What was tried.** On the branch `attempt/amendments-outlast-a-rescue` (`cd1a59a7`), a rescued validator ignores the expiry of an amendment that it holds, or that a peer announces.
The revocation then came back. But it was applied after an anchored header had proved it expired, which every client takes as final. And without the batch, a signer cannot tell
an amendment that was applied from one that lapsed or was overtaken, so a liar could revive those too. Our first version excused only a validator's own amendments, and the others refused them.

We also [made the registrar's command fail until its change is anchored](../registry/applied-before-anchored.md), in `e947f7d5`, and took that back.

**What to do.** After a rescue, the registrar applies its recent orders again.

**Test.** `a_rescue_keeps_a_revocation_of_which_no_copy_is_left` and `a_rescue_keeps_a_revocation_that_a_signer_holds_without_its_batch`, in `crates/protocol/tests/eras/unknowable.rs`, are expected to fail.
