# The Rust client stopped waiting for a fate when every validator was `recovering` for a moment

**Status:** fixed.  **Found by:** a test on a busy machine.

**How it showed.** The test of the client's example failed once on a starved machine: `outcomes` returned `recovering`.

**Cause.** A validator [says that for 1.5 s after a stall](../freshness/stale-validator-denies-batches.md). The call asked each validator once, and gave up when all had failed.

**Fix.** If the error is one that may pass, it asks them all again each second, until `patience` has gone by since the first such round. Python already kept trying.

**Cost.** While the whole mesh is down, the call fails after 15 s, and not at once.

**Test.** `a_wait_for_a_fate_outlasts_a_moment_in_which_every_validator_is_recovering`, in `crates/client/tests/hostile/reading.rs`.
