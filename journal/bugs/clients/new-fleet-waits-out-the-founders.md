# A new fleet's first vote by name was late, if the founders had left

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** The founders' machines were silent, and the look-up of a name took 9 s, although the anchor log was up.

**Cause.** [A slow vote asks the log for news](quiet-fleet-misses-handover.md), but a slow look-up did not.

**Fix.** After 700 ms it does too, and moves on if that committee has left. That covers a fleet's look-ups and a single submitter's.
A slow `fate`, or a read of entries, now does the same. So does a wait for an outcome once that is overdue, outside a crowd.

**Cost.** A client whose look-ups are slow asks the log once in 20 s.

**Test.** `a_look_up_stops_waiting_for_the_leavers_once_a_server_tells_of_their_handover`. For reads, `a_new_client_asks_for_news_if_no_validator_tells_a_fate_promptly` and `a_wait_for_an_outcome_leaves_founders_who_have_gone`.
