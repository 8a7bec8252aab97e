# `upgrade` waited for a stalled validator before it refused a release that is too old

**Status:** fixed.  **Found by:** a test that hung on a busy machine.

**Cause,** by reading. The test paused a validator that still held the lock on its record of programs. The command took that lock before it looked at the release.

**Fix.** It looks first, which needs no lock. A request that is in order still waits for the validator.

**Test.** `so_it_is_while_a_stalled_validator_holds_the_lock_on_its_record`.
