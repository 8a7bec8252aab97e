# A validator with a quorum denied an anchored batch that it had signed itself

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Three of four validators signed a batch, and only one got all three signatures. It anchored the batch, and was then cut off with
the log. The fourth was a liar, which sent heartbeats and no signature. So the other two still heard a quorum, and said `ready`, `not_final` and
`pending` for as long as the partition lasted. Nothing was lost.

**Cause.** A validator [doubted a batch that it had signed](signer-denies-the-last-batch.md) only if it had no quorum. But f of a quorum can
keep their signatures back.

**Fix.** A batch cannot be final while a quorum says that they have not signed it, since f + 1 of those are honest. If the next batch is overdue,
and a validator has not heard that for 1.5 s, it tells readers `recovering`. It goes on giving receipts.

**Cost.** If a batch's signatures take over 1.5 s to gather, the latest batch and pending submissions are refused until they have.

**Test.** `a_liar_that_makes_up_the_quorum_cannot_have_a_signed_batch_denied`, in `crates/protocol/tests/eras/histories.rs`.
