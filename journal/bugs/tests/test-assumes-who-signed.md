# A test of rescues failed now and then, because it assumed who had signed a batch

**Status:** fixed.  **Found by:** test runs on a busy machine.

**How it showed.** `and_so_does_a_validator_whose_operator_did_not_sign` waited in vain for a batch's entries: in 5 of 34 runs on a starved machine, and 1 of 131 on a busy one.

**Cause.** The test cuts a batch from a validator's archive, as if that validator had been killed just after signing it. But the other three can make
a batch without it. The one log that we read shows it behind at the start, so that it seems only to have fetched the batch. The test then cut off its only copy.

**Fix.** The test first stops another validator, so that every batch needs this one's signature. Its checks and limits are the same. It then passed 135 of 135
runs, side by side with those 131.

**Cost.** None. The programs are unchanged.

**Test.** That test, in `crates/tidemark/tests/disks/rescue.rs`.
