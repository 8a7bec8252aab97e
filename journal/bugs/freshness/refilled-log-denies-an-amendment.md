# A refilled anchor log said for a few seconds that it had no amendment which its batches named

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Just after the log became ready, `/v1/amendments/{hash}` answered `not_found` for an amendment that was in force.

**Cause.** The log is ready once it has the batches, and validators send it the amendments afterwards.

**Fix.** Any server that lacks an amendment which its batches name answers `recovering` for all that it lacks.

**Cost.** None.

**Test.** `a_log_that_has_lost_an_amendment_which_its_batches_name_does_not_deny_it`, in `crates/anchor/tests/anchor_log/amendments.rs`.
