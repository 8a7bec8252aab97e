# Once enough validators had new disks, a posted receipt was never redeemed

**Status:** fixed while a validator keeps the batches since the rescue, and otherwise open.  **Found by:** a review, and then an independent test of suspected bugs.

**How it showed.** A rescue left a vote [redeemable](../../redeeming.md). Three of four validators had `keep_epochs`, and got new disks one at a time. The receipt was then posted, and was never listed.
The fourth had every batch, and all said `ready`.

**Cause.** A validator names a claim only if it has read every batch since the rescue, so that none is listed twice. It read them only from its archive, and a new disk with `keep_epochs` never fetches the older ones.

**Fix.** Such a validator now fetches those batches from the other validators, reads them and drops them. It keeps every header, so it can check the entries whoever gives them, and one holder is enough.
It skips the batches whose header shows that they list no such claim. If nobody gives one, it warns, and keeps asking.

**Test.** `new_disks_that_keep_little_redeem_a_receipt_while_one_validator_keeps_everything`, in `crates/tidemark/tests/disks/redeemed.rs`.

**Cost.** A new disk with `keep_epochs` downloads up to 4 GB for each day since the first rescue, once, as one that keeps everything does. It says `ready` meanwhile.

**What is open.** If no validator keeps one of those batches, a new disk can never read it. `and_even_if_none_does`, in the same file, is expected to fail. Two cures were weighed, and neither was built:

- *Going on without the batch.* Anyone could then post an old receipt, and have its vote listed a second time.
- *Copying the listings from f + 1 validators that agree.* This would work while disks are replaced one at a time. It needs a new message, and listings that are the same at every honest validator,
  which they are not where entries were given up. It is the next thing to try.
