# The validator that a client started from could call a settled submission pending

**Status:** fixed.  **Found by:** a review.

**How it showed.** A liar gave its own URL for every server. Both clients then called an old submission `pending`, and an old
batch not final. It could also say that an amendment was refused, and pass it on all the same.

**Cause.** "Not yet" and refusals were believed from f + 1 URLs, though one validator had named them all.

**Fix.** Such a client believes "not yet" only of a batch whose cutoff has not passed, and `pending` only with proofs from every
batch whose cutoff has. Otherwise it waits for the batch, and then fails. A refusal is passed on as that validator's word.
`tidemark verify` still exits with 3, and says that the batch may be withheld.

**Cost.** Just after a cutoff, such a read waits for the batch. While the mesh is stopped it fails, where it said `pending`. A
`mesh.json` has neither cost.

**Test.** `the_validator_that_a_client_starts_from_cannot_call_a_batch_or_a_fate_pending` and the two after it, in
`crates/client/tests/hostile/one_word.rs`, and `test_the_validator_that_a_client_starts_from_can_say_pending_only_until_a_batch_is_due`
and the one after it, in `clients/python/tests/test_one_liar_more.py`.
