# A failed write of the program's copy was only a warning

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** One `fsync` of the copy failed. The validator never tried again, so a later restart took up a release with other formats that nobody had scheduled.

**Cause.** The task that follows the plan logged every error, and carried on.

**Fix.** A failed write stops the process, as anywhere else. A failed read is tried again. A copy that is found in place is synced again.

**Cost.** Under `keep_program`, a disk with no room for the copy keeps the validator from running.

**Test.** `a_validator_that_cannot_write_its_copy_stops`, in `crates/tidemark/tests/upgrades/mishaps.rs`.
