# 400,000 votes a second are too many

**Status:** open.  **Found by:** the benchmark.

**How it shows.** At forty times the rated load, [84% counted](../../../docs/performance.md#on-separate-machines). The mesh fell behind at its first cutoff, and did not recover in that run.

**Cause.** [The machines' processors](../../field.md) were full. We have tried nothing further.

**Test.** None is expected to fail.
