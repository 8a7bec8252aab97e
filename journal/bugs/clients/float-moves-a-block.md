# Python gave an epoch's first block to the epoch before

**Status:** fixed.  **Found by:** an independent test of the clients, on real processes.

**How it showed.** With epochs of 2,400 ms, four of ten first blocks went to the epoch before, where they decided another block's result or raised `SecondHash`. The command took the same times rightly.

**Cause.** Python passes a block's time as a float, which can fall 120 ns short of its millisecond, and the client rounded that down. A Rust caller with `Duration::from_secs_f64` met the same.

**Fix.** `Client::epoch_at` rounds to the microsecond first, so every language that uses it agrees. TypeScript takes a `Date`, which holds whole milliseconds.

**Cost.** None.

**Test.** `a_time_that_has_been_a_float_stays_in_its_millisecond`.
