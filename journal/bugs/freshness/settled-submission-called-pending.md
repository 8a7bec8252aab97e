# A settled submission was called pending, and a final batch not final

**Status:** fixed.  **Found by:** a review.

**How it showed.** One liar said `pending` while the others were down, or had deleted the batch, and both clients passed
that on. Python also gave up once f + 1 validators kept too little, although others had the batch.

**Cause.** "Not yet" was believed from anyone once nobody was left to ask. `unknown` counted as pending, and `not_kept`
as final.

**Fix.** It takes f + 1 validators to say "not yet". `unknown` and `not_kept` send the client on while anyone is left,
and Python asks the anchor log for a result that no validator keeps.

**Cost.** With fewer servers in reach, such a read fails, in Python after its timeout.

**Test.** `one_liar_cannot_call_a_batch_or_a_fate_pending_while_the_others_cannot_tell`, in
`crates/client/tests/hostile/one_word.rs`, `test_validators_that_lack_a_batch_do_not_make_a_settled_submission_pending`,
in `clients/python/tests/test_one_liar.py`, and
`test_one_liar_cannot_call_a_submission_pending_while_the_others_are_down`, in
`clients/python/tests/test_one_liar_more.py`.
