# A validator whose disk hung never answered submissions

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** It said `behind` and failed `/readyz`, but ten submissions had no answer after 45 s. The libraries
went on by their own timers, and a plain HTTP client hung.

**Cause.** The protocol keeps the deadline of 15 s, and the driver holds every answer until its step is synced.

**Fix.** Whoever waits for the driver gives up 1.5 s after that deadline, with `busy`, which [later became](../load/a-thaw-passes-for-an-overload.md) `recovering`. That covers `/v1/evidence` and a
pending fate too.

**What was weighed.** Refusing at once while the driver is late would turn a wave away for one slow sync.

**Cost.** One timer for each request.

**Test.** `a_validator_whose_disk_hangs_refuses_in_time`, in `crates/node/src/api/tests/submitting.rs`.
