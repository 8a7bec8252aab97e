# A rescue undoes the amendments of the batches that it gives up

**Status:** open.  **Found by:** a review.

**How it shows.** A revoked key gets receipts again, and a number can pass to another key.

**Cause.** The rescued mesh starts from the registry of the log's last batch. A signer may still hold the amendment without its batch, but that has usually expired.

**Why it stays open.** If no copy is left, [nothing shows that there was an amendment](../../what-cannot-be-known.md#a-rescue-is-a-choice).

**What was tried.** We [made the registrar's command fail until its change is anchored](../registry/applied-before-anchored.md), in `e947f7d5`, and took that back.

**What to do.** After a rescue, the registrar applies its recent orders again.

**Test.** `a_rescue_keeps_a_revocation_of_which_no_copy_is_left` and `a_rescue_keeps_a_revocation_that_a_signer_holds_without_its_batch`, in `crates/protocol/tests/eras/unknowable.rs`, are expected to fail.
