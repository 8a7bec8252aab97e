# A key could be registered although its secret had been published by mistake

**Status:** fixed.  **Found by:** a review.

**How it showed.** [An old key file](old-key-file-passes-for-a-public-key.md) was registered as a public key. Its owner
could not vote, and sent the real public key, for which any reader of the registry could then sign.

**Cause.** `registry apply` caught the two only in the other order.

**Fix.** A new key is refused if any key that the registry has ever had is its secret. `amend draft` checks a new registrar's
key against the earlier ones in the same way.

**Cost.** A file with a new key takes one multiplication on the curve for each registered key: about a second of processor time for 40,000.
At first that was all on one core, and on a starved machine it made an amendment of 25,000 keys miss its epoch, in
`the_registry_changes_under_load_and_survives_a_restart_and_a_lost_disk`. The work is now shared among the cores.

**Test.** `a_key_whose_old_file_was_published_by_mistake_is_never_registered`, in `crates/client/src/registrar.rs`, and
`an_old_key_file_is_not_drafted_as_the_key_of_a_new_registrar`, in `crates/tidemark/tests/operators/wrong_answers.rs`.
