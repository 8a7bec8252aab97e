# `keygen` could not be run again after it was killed

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** It left an empty file or half a line, and then said that this held another secret.

**Cause.** It wrote the line in pieces, and never replaced a file.

**Fix.** The line is written at once, and an empty file is replaced.

**Cost.** None.

**Test.** `keygen_can_be_run_again_after_it_was_killed_before_it_wrote`, in `crates/tidemark/tests/operators/mistakes.rs`.
