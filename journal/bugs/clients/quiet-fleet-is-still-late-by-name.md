# A fleet that was quiet through a handover could still vote late

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** The log was down, the leavers hung, and the fleet voted by the name of a project that was added after the genesis. In 3 runs of 8 its votes took 9 s, and none counted.
With a founding project that happened in 1 run of 7, against 5 of 6 on `30db6329`.

**Causes.** A look-up waited 8 s for the old committee, although the one validator that had stayed had told it of the new.
And while a vote waited for the leavers, [only the log](quiet-fleet-misses-handover.md) was asked for news.

**Fix.** A look-up stops waiting once a reply tells of a later committee. A client that has had no receipt for two epochs asks the validators for news, if f + 1 of them and the log are silent.

**Cost.** While the log is down too, a long outage or overload brings one more read of each validator from each client, every 20 s.

**Tests.** `a_look_up_stops_waiting_for_the_leavers_once_a_server_tells_of_their_handover` and `a_quiet_client_learns_of_a_handover_from_a_validator_if_the_log_is_down`.
`tests/known/run quiet-fleet-is-still-late-by-name` measures seconds, so CI does not run it.
