# A secret that was given in the wrong place was printed

**Status:** fixed.  **Found by:** a review.

**How it showed.** With a secret in place of its file's path, errors and `--help` quoted it. So did the errors for
settings, orders and arguments.

**Cause.** Each quoted the value that it could not use.

**Fix.** A path that looks like a secret is refused unquoted, `--help` hides those variables, and the program cuts any
marked secret out of its last error.

**Cost.** None.

**Test.** `a_secret_that_is_given_in_place_of_its_path_is_never_printed` and the two that begin with
`nor_is_a_secret_printed_…`, in `crates/tidemark/tests/operators/wrong_answers.rs`.
