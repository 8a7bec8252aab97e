# `tidemark verify` exited with 0 on a forged result, fate or receipt

**Status:** fixed.  **Found by:** a review.

**How it showed.** A forged result with a real batch's header beside it was called valid. So were a proof with an
unsigned batch after the deciding one, and `[]`.

**Cause.** The command took the first kind of document that fitted, and ignored every other field. A reader would
believe those too.

**Fix.** A document may have no field that its kind lacks, at any depth. Every proof in a fate is checked, and a settled
fate may not say `held`. The verdict names the claim, since a liar may reply with another's receipt. `--wait` takes only
receipts.

**Cost.** A field that a later version adds is refused, and so is an empty list of evidence.

**Test.** `a_forged_result_fate_or_receipt_does_not_pass_by_carrying_a_real_header`,
`nothing_forged_passes_beside_a_real_proof` and the two after them, in
`crates/tidemark/tests/operators/wrong_answers.rs`.
