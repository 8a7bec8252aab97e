# A restart made a validator forget that it had signed a batch, which it then denied

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** The favourite was down, so the other three agreed by the slow path. All three signed, and one got the signatures and was cut off. The
other two were restarted, and then said `not_final` of that batch for as long as they had no quorum. Nobody lied, and nothing was lost.

**Cause.** A validator [doubts a batch that it has signed](signer-denies-the-last-batch.md), but kept that only in memory. Its write-ahead log has its own
votes, and on the slow path those do not show what was agreed.

**Fix.** A validator votes before it signs. So after a start it takes each epoch in which it had voted for one that it may have signed.

**Cost.** After a restart in the middle of an agreement, it may refuse to name the latest batch until that agreement ends. Nothing more is written.

**Test.** `a_validator_that_is_restarted_remembers_that_it_may_have_signed`, in `crates/protocol/tests/eras/histories.rs`.
