# The first wave after a start is slow

**Status:** open.  **Found by:** the benchmark.

**How it shows.** On machines that had just booted, [the first epoch missed its targets](../../field.md#the-final-figures).

**Cause,** in part. Until a lane has had valid acks, it [asks everyone to check its signatures](../../checks-under-load.md#left-open). We have not tried a fix.

**Test.** None is expected to fail.
