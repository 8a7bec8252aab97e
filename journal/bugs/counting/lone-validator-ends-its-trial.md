# One validator completed a long trial alone, and the rest went back without it for good

**Status:** fixed.  **Found by:** an independent test of troubled epochs, before their release.

**How it showed.** Three of four upgraded, and two of those restarted during the trial. The third completed it, and was down for a while. The two went back, and never tried the new program again.

**Cause.** A validator tried again only if it had seen every member run the new program, which had been the only way to complete.

**Fix.** It also does if it has made a batch with the new program near the earliest end of a long trial.

**Cost.** None otherwise.

**Test.** `one_that_goes_back_late_in_a_long_trial_tries_the_next_program_again`, in `crates/node/src/upgrade/rule/tests.rs`.
