# When every link slowed down at once, every validator was busy for a moment

**Status:** fixed.  **Found by:** the second outside checker, and then the simulator.

**How it showed.** Seven validators had their share of the rated load when every link became 750 ms slower, each way. All seven then refused copies as `busy`: 805 requests,
over as much as 2.2 s. Every vote was counted, and had its receipt within 3 s.

**Cause.** The first slow certificate came before heartbeats had measured the new round trip. So the window took the delay for a queue, and narrowed. It then widened only once in each round trip.

**Fix.** A link that slows down makes its next heartbeat overdue, before any certificate is. So twice that delay is added to the peer's round trip, and the goal follows at every beat. The same run has no refusal.

**What failed.** Opening the window again once its goal had doubled (`f4d915d`) left 328 refusals. Heeding every overdue heartbeat cost votes, since a starved processor delays them too:
a wave with f frozen and one slow validator counted 99.1% on one seed, against 99.9%. So only a jump of over 400 ms is heeded. Five seeds of that wave then count what they did without it.

**Cost.** None measured. Links that slow by more than 1.5 s at once still look like a cut, so requests get `no_quorum` for a few seconds.

**Test.** `nor_can_links_that_all_slow_down_at_once`, in `crates/sim/tests/sim/refusals.rs`.
