# A rescue undid the amendments of the batches that it gave up

**Status:** fixed, unless the key folders' copies are lost too.  **Found by:** a review.

**How it showed.** A revoked key got receipts again, and a number could pass to another key.

**Cause.** The rescued mesh starts from the registry of the log's last batch. A signer may still hold the amendment without its batch, but that has usually expired.

**Fix.** [The key folder keeps each unanchored batch and the amendments that it names](../../held-batches.md), so the rescue gives up neither. Amending commands
[succeed only once the batch is safe](../registry/applied-before-anchored.md). The first of those pages gives the cost.

**What is left.** If no copy is left in any folder, [nothing shows that there was an amendment](../../what-cannot-be-known.md#a-rescue-is-a-choice). The registrar must then apply its recent orders again.

An audit proposed two cures for that, which we weighed and did not build.

- *Name the registry's edition in `final-before-N`, and withhold results until the registrar has made up for it.* That file lies beside the file of held batches, and is written with it. A backup or a new disk loses both, so it helps only
  if the one file is unreadable at every signer. And since nobody knows which key was revoked, it would withhold every result until the registrar acts.
- *Never give a number out again.* Numbers are places in a list, and a registration must take the next one. Nothing shows how many the lost amendments took, so a safe skip is all that they could have taken, and each epoch may apply a mebibyte. That is about 25,000 submitters, of the ten million that a registry may ever hold, so 80 minutes of lost batches would use up every number.
  Instead, a vote under a number that the kept registry lacks is never redeemed.

**What was tried first.** On the branch `attempt/amendments-outlast-a-rescue` (`cd1a59a7`), a rescued validator ignores the expiry of an amendment that it holds, or that a peer announces.
The revocation then came back. But it was applied after an anchored header had proved it expired, which every client takes as final. And without the batch, a signer cannot tell
an amendment that was applied from one that lapsed or was overtaken, so a liar could revive those too. Our first version excused only a validator's own amendments, and the others refused them.

**Test.** `a_rescue_keeps_a_revocation_although_every_data_folder_is_lost` and `a_rescue_keeps_a_revocation_that_a_signer_holds_without_its_batch`, in `crates/protocol/tests/eras/holding.rs`.
`a_rescue_keeps_a_revocation_of_which_no_copy_is_left` is expected to fail.
