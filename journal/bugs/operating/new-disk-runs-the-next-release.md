# A disk that was replaced before an upgrade started the next release at once

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** The validator reached no peer, and gave its new folder a label that the old release refused.

**Cause.** The old program's only copy was on the lost disk. The start warned, and went on without it.

**Fix.** It stops before it writes anything, and names the release to install.

**What was rejected.** Keeping the copies beside the key, where `30db6329` neither writes nor finds them.

**Cost.** Such a validator is down until its operator acts. So is one whose key folder comes from before an upgrade to other formats, until `validator.programs` is deleted, as its error says.

**Test.** `the_next_program_does_not_run_early_on_a_disk_that_was_copied_or_replaced`, in `crates/tidemark/tests/upgrades/mishaps.rs`.
