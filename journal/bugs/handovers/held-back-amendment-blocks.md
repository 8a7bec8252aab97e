# A change of committee that was held back kept out any other

**Status:** fixed.  **Found by:** a review of an earlier fix.

**How it showed.** Newcomers failed after they had signed, so the validators held the amendment back. Until it expired, by default a day later, no other change of the council could be applied, not even to remove a stolen key.

**Cause.** A validator kept one amendment of each kind pending, and its API refused a second as `conflicting`.

**Fix.** Changes of the council no longer conflict. All are pending, and a validator announces the one with the lowest hash among those that it does not hold back.

**Cost.** If operators sign two changes with one number, and both could work, either may be applied. The other then gets `stale`, where it got `conflicting` at once.

**Test.** `a_change_of_committee_that_is_withheld_keeps_out_no_other`, in `crates/protocol/src/amendments.rs`.
