# A fleet that was quiet through a handover can still vote late

**Status:** open.  **Found by:** a tester on real processes.

**How it shows.** The log was down, the leavers hung, and the fleet voted by the name of a project that was added after the genesis. In 3 runs of 8 its votes took 9 s, and none counted.
With a founding project that happened in 1 run of 7, against 5 of 6 on `30db6329`.

**Cause,** by reading. [An earlier fix](quiet-fleet-misses-handover.md) needs the log. With no news in a second, the fleet falls back on [a key's old number](renumbered-keys-lose-votes.md), but asks the old committee for a project's.
That does not explain the founding project's run. No fix has been tried.

**Test.** `tests/known/run quiet-fleet-is-still-late-by-name` shows it. That needs luck, so CI does not run it.
