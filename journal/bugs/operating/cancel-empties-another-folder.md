# `upgrade --cancel` deleted files in a folder that was not the validator's

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** With a wrong `--data-dir`, it emptied `programs` there, and exited with 0.

**Cause.** Each change of the plan deletes the copies that it no longer names. This command alone did not check the folder's label first.

**Fix.** It checks the label of any folder that has such copies. It costs nothing.

**Test.** `cancelling_an_upgrade_deletes_nothing_in_a_folder_that_is_not_the_validators`, in `crates/tidemark/tests/operators/mistakes.rs`.
