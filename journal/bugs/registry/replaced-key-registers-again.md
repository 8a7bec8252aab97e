# A key that a file of orders had replaced could be registered again

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** After a file with `replace K0 K1` and `replace K1 K2`, an `add K1` made a second submitter.

**Cause.** Only a file's outcome is sent, so K1 was never recorded. Two separate checks refused the other ways to bring a key in and take it away.

**Fix.** One check, wherever a key is taken away, replaces both.

**Cost.** Such a file is refused. Use two files, or leave K1 out.

**Test.** `nor_may_it_replace_a_key_with_a_new_one_and_take_that_away`, in `crates/client/src/registrar.rs`.
