# A client that started from an observer's URL did not ask it for batches

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** The validators and the anchor log were down, and the observer had the batch. `tidemark batch --mesh OBSERVER` failed, and `follow` gave nothing in either client.

**Cause.** [That server was added](first-observer-is-never-asked.md) only to those that are asked for entries.

**Fix.** It is also the last that is asked for batches, headers and amendments.

**Cost.** One more request, where every server is asked.

**Test.** `the_observer_that_a_client_starts_from_is_asked_for_what_no_validator_keeps`, in `crates/client/tests/hostile/one_word.rs`, and
`test_the_observer_that_a_client_starts_from_is_followed_while_all_else_is_down`, in `clients/python/tests/test_one_liar_more.py`.
