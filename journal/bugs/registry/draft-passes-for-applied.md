# `registry submit` called a revocation applied that never was

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Someone appended the registry's last amendment to a draft. `submit` sent nothing, and exited with 0. And the
author of a draft that had been applied was told to make it again, once another had followed it.

**Cause.** Everything in the file up to the registry's last amendment was taken as applied, and nothing else was.

**Fix.** Each amendment is looked up in the verified chain, and those that are found are printed with their numbers and hashes.

**Cost.** None.

**Test.** `a_draft_is_called_applied_just_when_the_chain_has_all_of_it`, in `crates/tidemark/tests/operators/verdicts.rs`.
