# The first wave after a start is slow

**Status:** not a bug.  **Found by:** the benchmark.

**How it shows.** On machines that had just booted, [the first epoch missed its targets](../../field.md#the-final-figures).

**Cause,** in part. Until a lane has had valid acks, it [asks everyone to check its signatures](../../checks-under-load.md#left-open). We have not tried a fix.

**Why it breaks no promise.** Its receipts missed our own target for their time, which is not promised. Every timely vote was counted.
Most of the delay came with machines that had just booted: their slowest hundredth took 3.5 s, against 1.2 s when new processes started on them again.
