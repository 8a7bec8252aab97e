# Far from the servers, a run for each block still never tidied

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** At 300 ms from the servers, `submit --keys --keep-votes 100` kept all of 500 votes.

**Cause.** [Our fix](short-runs-never-tidy.md) allowed one second. An epoch takes several round trips in a row, and unfinished work is lost.

**Fix.** It allows 4 s, so a run whose store is full can end that much later.

**Test.** None covers that time.
