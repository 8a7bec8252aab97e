# A mesh that went back from an upgrade counted an outage's epoch

**Status:** fixed.  **Found by:** an independent test of troubled epochs, before their release.

**How it showed.** Three validators on trial lost power early in an epoch, and two went back. The last release then signed "1 of 1" against 20.

**Cause.** It takes an epoch with parcels and no record of attendance for attended, and the new program wrote none.

**Fix.** A validator on trial writes that it has not attended each epoch that it opens.

**Cost.** An epoch that the last release finishes in its last quarter, after going back, is void.

**Test.** `a_validator_on_trial_says_once_of_each_epoch_that_it_has_not_attended_it`, in `crates/protocol/tests/counting/upgrades.rs`.
