# A test blamed a command for what the anchor log wrote meanwhile

**Status:** fixed.  **Found by:** a run of the tests.

**How it showed.** Once, on a busy machine, a refused `amend submit` was said to have changed a file.

**Cause.** The test compares the folder before and after, and means to leave out a running server's data. It left out `data`, but the
anchor log's is `anchor-data`. So it failed if a batch was anchored during the command.

**Fix.** Both are left out, there and where the test checks that a second `amend submit` writes nothing. Every other file is compared as before.

**Cost.** None. The log's handovers are still compared, once it has served the one that the first `amend submit` caused.

**Test.** `three_operators_replace_a_dead_fourth_and_old_and_new_receipts_verify`, in `crates/tidemark/tests/operators/committee.rs`.
