# No alert warned that the anchor log's disk was filling

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** The log's disk and a validator's were both 95% full. Prometheus raised `TidemarkDiskFilling` only for
the validator.

**Cause.** The log exported neither of the gauges that the alert reads.

**Fix.** It exports both.

**Test.** `the_metrics_have_the_gauges_that_the_alert_for_a_filling_disk_reads`, in
`crates/anchor/tests/anchor_log/reading.rs`.
