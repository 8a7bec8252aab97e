# With one validator's URL, four commands went by that validator's word

**Status:** fixed.  **Found by:** a review.

**How it showed.** With `--mesh URL`, a liar can make every other URL lead to itself. `rescue submit` would then report that the log had taken a rescue,
`status` that all were ready, and `amend submit` would find nobody benched. If the liar had the files of a rescue that was called off, `verify` called a good receipt replaced.

**Cause.** Statuses are not signed, and only the real log can say that it has taken a rescue.

**Fix.** With a URL, `rescue submit` refuses, and so does `amend submit` without `--allow-benching`. `status` says whose word it may be. `verify` exits with 3, and
the Rust client's `check_promise` says `Pending`, until some server shows a batch that the rescued mesh has signed.

**Cost.** Those two commands need a `mesh.json`. A reader who has only a URL gets the verdict "replaced" from the rescued mesh's first batch on, and no sooner.

**Test.** `operators_commands_do_not_go_by_the_servers_that_one_validator_names`, in `crates/tidemark/tests/operators/wrong_answers.rs`, and
`a_receipt_is_not_called_replaced_on_the_word_of_a_log_that_one_validator_names`, in `crates/client/tests/hostile/eras.rs`.
