# The validator that a client started from could refuse a vote by an amendment that was not yet in force

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A key was revoked from epoch 4. In epoch 2 a liar said `revoked`, and the client gave up a vote that would have counted.

**Cause.** Such a client [checks a refusal against the proved registry](first-url-refuses-for-good.md), but it took the newest.

**Fix.** The refusal must hold in the submission's own epoch too, and in those between.

**Cost.** For two epochs after an amendment, the Rust client downloads the amendments twice to check a refusal.

**Test.** `and_not_one_that_is_true_only_from_a_later_epoch`, in `crates/client/tests/hostile/one_word.rs`, and
`test_a_liars_refusal_is_not_borne_out_by_an_amendment_that_is_not_yet_in_force`, in `clients/python/tests/test_one_liar_more.py`.
