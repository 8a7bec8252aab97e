# `amend sign` failed if its validator had just stalled

**Status:** fixed.  **Found by:** a run of the tests.

**How it showed.** Once, on a busy machine, the command said that a validator was not ready, just after that had said that it was.

**Cause.** The command looked once. A validator says `behind` for a second or two after any stall. The logs of that run were gone, so we
do not know that this was its reason, but a pause gives the same error.

**Fix.** The command waits up to 5 s for the validator, as it did already for a new share.

**Cost.** It takes 5 s longer to refuse for a validator that really is not ready.

**Test.** `an_amendment_can_be_signed_just_after_the_validator_has_stalled`, in `crates/tidemark/tests/operators/key_folder.rs`.
