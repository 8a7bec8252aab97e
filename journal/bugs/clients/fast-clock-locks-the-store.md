# A clock that was briefly ahead locked a fleet's store

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** With the clock right again, every vote had "ended too long ago", and the fleet did not exit.

**Cause.** The store's floor, and that of the client's memory, came from the clock alone.

**Fix.** The store's floor stays behind a verified header from the anchor log. The client refuses only the epochs whose claims it has forgotten. A resumed vote that the validators too call far ahead ends with an error.

**Cost.** Nothing is deleted while the log is down.

**A store that is locked already** has its floor lowered at opening, to the first epoch that began after the file was last written, or else to the next one. No validator could have taken a vote for that.

**Tests.** `a_store_that_a_fast_clock_locked_takes_every_epoch_that_began_after_its_last_use`, `a_clock_that_is_ahead_of_the_anchor_log_makes_the_store_forget_no_open_epoch`, `a_clock_that_was_ahead_bars_only_the_epochs_whose_claims_are_forgotten`.
