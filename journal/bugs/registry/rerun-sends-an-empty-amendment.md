# A rerun of `registry apply` made an amendment that nobody had ordered

**Status:** fixed.  **Found by:** the outside check.

**How it showed.** A run was interrupted, and its amendment was applied while the next run waited. That run then added an
empty amendment.

**Cause.** The second run had signed the same orders with another expiry. The note beside the key had that hash, which was
not the one in force, so something seemed to be [left over](interrupted-amendment-undoes-a-revocation.md).

**Fix.** The note has the network and the highest number that the key has signed. If that number is used up, nothing is left
over.

**Cost.** An older note counts as none, which costs one empty amendment.

**Test.** `registry_apply_can_be_run_again_after_it_was_interrupted`, in `crates/tidemark/tests/operators/wrong_answers.rs`.

**Later.** The note proved [unsafe](sign-leaves-note-stale.md), so a rerun sends an empty amendment again.
