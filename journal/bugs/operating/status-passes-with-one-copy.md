# `tidemark status` succeeded while one disk, or none in reach, had the old entries

**Status:** fixed.  **Found by:** an independent test of the operator's tools.

**How it showed.** One of four validators kept everything, and three set `keep_epochs`. The command, which guards the replacement of a disk, exited with 0. It still did with that validator stopped.

**Cause.** It judged only the history that an incomplete validator still wanted. It took one that did not answer to want no more than the others.

**Fix.** It exits with 3 unless over f validators hold the oldest history that any keeps. One that does not answer may keep everything.

**Test.** `history_is_scarce_unless_over_f_hold_as_much_as_any_validator_may_keep`, in `crates/tidemark/src/status/copies.rs`. It replaces one that pinned the old rule.

**Cost.** In a mesh where at most f keep everything, it exits with 3 whenever a validator is down. It always does if at most f keep as much as the one that keeps the most.
