# A key that one file brought in and revoked could be added later

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** `replace N K` and `revoke K` in one file succeeded, and so did `add K` afterwards.

**Cause.** Only a file's outcome is sent, so K was never recorded. That was refused only for a key from `add`.

**Fix.** A file may not revoke a key that the registry does not have yet.

**Cost.** None.

**Test.** `nor_may_it_replace_a_key_with_a_new_one_and_take_that_away`, in `crates/client/src/registrar.rs`.
