# A client that started from an observer's URL never read from it

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** `verify --mesh URL` failed with `not_kept`, although that observer had the batch.

**Cause.** The client kept only the URLs that the observer published.

**Fix.** Both clients ask that server too for fates and outcomes, after the validators.

**Cost.** None.

**Test.** `the_observer_that_a_client_starts_from_is_asked_for_what_no_validator_keeps`, in
`crates/client/tests/hostile/one_word.rs`, and its namesake in `clients/python/tests/test_one_liar_more.py`.
