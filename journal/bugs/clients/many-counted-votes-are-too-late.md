# A large fleet failed counted votes after a crash

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A fleet of 6,000 keys restarted after the late window, 100 ms from the validators. It called counted votes `too_late`, although every validator could prove them.

**Cause.** It asked for all their fates at once, which is more than its connections take, and [a failed read passed for absence](fate-unproved-is-too-late.md).

**Fix.** It asks for 128 at a time. In the tester's run, all 6,000 then got their receipts.

**Cost.** Such a restart takes a round trip for each 128 votes.

**Test.** `a_large_fleet_asks_for_its_old_votes_fates_a_few_at_a_time`.
