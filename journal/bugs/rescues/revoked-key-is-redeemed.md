# After two rescues, a key that was revoked between them had a vote listed

**Status:** fixed, and never released.  **Found by:** an independent test of [the epochs that a rescue gives up](../../given-up-epochs.md).

**How it showed.** One validator signed a parcel in the first era, for an epoch just before the second rescue, and posted it. A batch listed its vote as late, although the key had been revoked long before that epoch.

**Cause.** A bundle of an epoch that no rescue reopened was judged by the last registry that the rescue before it had kept. We checked that the *claim* was redeemable, which the second rescue made it,
but not that the first rescue had given up the epoch that was said to carry it.

**Fix.** A bundle counts only if its parcel's epoch was given up. A validator that has yet to read how far those go leaves the petition for later, since calling it settled would make a disk drop its parcels.

**Cost.** None.

**Test.** `a_key_that_was_revoked_between_two_rescues_gets_nothing_redeemed`, in `crates/protocol/tests/eras/given_up.rs`.
