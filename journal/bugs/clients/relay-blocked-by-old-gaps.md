# A relay posted nothing while it read old gaps

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** With 7,200 gaps and round trips of 20 ms, its first transaction came after 155 s, and the first 100 new batches were never posted.

**Cause.** It read one epoch at a time, without a bound, before it posted.

**Fix.** Each round reads for two seconds at most in each direction. In a run of gaps it asks for more at once, up to 64. A full batch sets that back to one,
so that a slow link still makes progress.

**Cost.** After a start, older batches may be posted after newer ones.

**Test.** `tests/known/relay-blocked-by-old-gaps.js`.
