# `registry apply` could not be run again

**Status:** fixed.  **Found by:** a review.

**How it showed.** After an interruption it failed with `conflicting`. After a success, a file with `revoke` and then
`replace` failed because the key had been used.

**Cause.** It did not wait for the earlier run's amendment. And each order was judged alone, although only the outcome
of the file is sent.

**Fix.** It says that it is waiting, and plans afresh until the other amendment is applied or should have expired. An
order that has become impossible is an error only if no later order undoes it.

**Cost.** A file that adds a new key and takes it away is refused. Registering that key with an amendment of its own was
tried, and let it vote for an epoch.

**Test.** `registry_apply_can_be_run_again_after_it_was_interrupted` and the next, in
`crates/tidemark/tests/operators/wrong_answers.rs`, and `orders_that_undo_each_other_do_nothing_the_second_time`, in
`crates/client/src/registrar.rs`.
