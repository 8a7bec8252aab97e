# A rescue's signers began its era a second time when their data was put back to just after they signed

**Status:** fixed.  **Found by:** the outside check.

**How it showed.** The rescued mesh made batches that the log never saw. All data folders were then restored, and the
signers made other batches for the same epochs.

**Cause.** A folder that has just signed a rescue says that it has never acted in the new era, and nothing was held against
that.

**Fix.** The key folder's record of the final batches is lowered to the rescue's first epoch once, at the first start after
the rescue. From then on it counts the new era's batches, and a validator that lacks those takes no part.

**Cost.** Such a mesh needs a second rescue.

**Test.** `the_signers_of_a_rescue_do_not_begin_its_era_a_second_time`, in `crates/protocol/tests/eras/backups.rs`.
