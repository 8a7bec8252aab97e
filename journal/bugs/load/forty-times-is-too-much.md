# 400,000 votes a second are too many

**Status:** not a bug.  **Found by:** the benchmark.

**How it shows.** At forty times the rated load, [84% counted](../../../docs/performance.md#on-separate-machines). The mesh fell behind at its first cutoff, and did not recover in that run.

**Cause.** [The machines' processors](../../field.md) were full. We have tried nothing further.

**Why it breaks no promise.** We promise the rated load and a wave of ten times that. This load was forty times, and lasted until the run ended.
That a mesh recovers slowly once such a load has ended does break one, and is [an open bug](unread-overload-outlasts-itself.md), with its expected failure.
