# A leaver's status page said that 0 of 0 validators were reachable

**Status:** fixed.  **Found by:** a tester on real processes.

**Cause.** The page counts the peers in the status, and a process with no seat has none. It also showed a dead anchor log only as a growing number of batches to be anchored.

**Fix.** It says that it has no seat. Once three batches wait, it says that the log is down, out of reach or behind. The status does not show which.

**Test.** `test_a_leaver_counts_no_peers_and_a_log_that_takes_nothing_is_named`, in `tests/api`.
