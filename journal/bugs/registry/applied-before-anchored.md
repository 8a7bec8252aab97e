# A change was reported as done while a rescue could still undo it

**Status:** fixed.  **Found by:** a review.

**How it showed.** With the anchor log down, `registry apply` revoked a key and exited with 0. Only a warning said that a rescue could bring the key back.
`registry submit`, `amend submit` and `ceremony join` did the same, and a second `registry submit` did not even warn.

**Cause.** We had taken "a revocation must not wait for the log" to mean that the command must succeed without it.

**Fix.** Each command first has all its amendments applied, and prints them. Then it waits for the log, and exits with 3 if that does not show the last within 15 s.

**Cost.** A script that changes the registry or the committee while the log is down gets status 3, and must run the command again.

**Test.** `a_change_succeeds_only_once_it_is_anchored_but_takes_effect_without_the_log`, in `crates/tidemark/tests/operators/verdicts.rs`.
