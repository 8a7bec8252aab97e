# The validator that a client started from could give a name to another project, or deny it

**Status:** fixed.  **Found by:** a review.

**How it showed.** A client that began with a liar's URL signed for project 7 when it was asked to sign for `eth-usdc`,
which is project 1000.

**Cause.** A name is believed from f + 1 validators. But the liar supplied every URL, and so all the votes.

**Fix.** Such a client finds a name or a key in the amendments that a final header proves. It calls one unknown only
with the last epoch's header.

**Cost.** It downloads and checks the amendments. Python does so once and keeps them, since checking every server's copy
for every name took 36 s with 100,000 submitters. The liar can still deny it service.

**Test.** `the_validator_that_a_client_starts_from_cannot_give_a_name_to_another_project`, in
`crates/client/tests/hostile/one_word.rs` and `clients/python/tests/test_one_liar.py`, and
`test_the_validator_that_a_client_starts_from_cannot_deny_a_name_by_hiding_a_batch`, in
`clients/python/tests/test_one_liar_more.py`.
