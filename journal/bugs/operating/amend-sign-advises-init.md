# `amend sign` advised `tidemark init` where that was forbidden, or would be refused

**Status:** fixed.  **Found by:** a review.

**How it showed.** A validator that joined in a later era has lost its disk. Until it hears of that era, `amend sign` told its operator to run `init`,
which must never follow the loss of a disk. A real newcomer that had been started without `init` got the same advice, but `init` refuses a folder that
has been used, and says to just start the validator.

**Cause.** The command took a validator with no name for a newcomer. One on an empty disk knows only the founders' names.

**Fix.** The command looks for the key in all the eras that it has verified itself. Only a key that is in none gets that advice, and with every step.

**Cost.** None.

**Test.** `the_operator_of_a_validator_that_has_lost_its_disk_is_not_told_to_run_init` and
`a_newcomer_that_was_started_without_init_is_told_all_that_it_takes_to_sign`, in `crates/tidemark/tests/operators/key_folder.rs`.
