# A founder that had lost its coin share was not told what to do

**Status:** fixed.  **Found by:** a review.

**How it showed.** Without `coin.share`, a founder's commands exited with only the name of the file that they could not read.

**Cause.** The error of the file was passed on as it was.

**Fix.** It now says to restore the share from the backup, or to set `newcomer = true` and run without voting until a new ceremony.
It still refuses to start, since a wrong path is the usual cause.

**Cost.** None.

**Test.** `a_founder_that_has_lost_its_share_is_told_what_to_do`, in `crates/tidemark/tests/operators/founding.rs`.
