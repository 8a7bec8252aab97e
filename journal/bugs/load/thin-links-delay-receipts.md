# On thin links and a busy machine, receipts came long after their wait

**Status:** open.  **Found by:** a tester on real processes.

**How it showed.** The scene `room-thin-links` broke D79, and passed when it was played again on an idle machine. [The earlier checks](../../outside-checks.md) have both plays, and later ones. Every receipt was honoured.

**Cause.** A trace of the window showed two.

1. An open window sent 1,230 votes in 0.3 s, before any certificate could narrow it. Their flight took 1.5 s, which is all that the checker allows for one. A lost packet or a busy machine adds to that.
2. While that window waited for an overdue parcel, it foretold no queue. So a late vote was admitted, queued for 1.1 s, and then flew. That was the one violation in four plays.

**What was done.** While a parcel is overdue, an open window now holds only 500 for each second that it has been out. And what then waits counts as a queue, so no late vote joins it.
Six plays at a load average of 150 then passed, with longest overruns of 1,651 to 2,058 ms, where 2,160 are allowed. Before, two plays had 1,746 and 2,239. **That margin is still thin,** so this stays open.
What remains is the first flight and not a wait in the queue. To shorten it, a window would have to begin narrow, and that would delay every wave on good links.

*Tried and dropped:* turning a late vote out of the queue whenever the window is full. [The simulator's overload on thin links](overload-on-thin-links-collapses.md) then collapsed with a rule that otherwise cured it.

**Test.** That scene. It depends on the machine's load, so CI has no expected failure. `what_waits_for_that_parcel_is_a_queue_which_no_late_vote_joins` pins both rules.
