# With syncs of 2 s, votes were refused as `no_quorum`

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** In the scene `disk-slow-all-2000`, 90 votes got that code although every link was up. One 2 s stall of one quick disk was enough.

**Cause.** While a disk is quick, the driver syncs by itself, and it was also the driver that repeated heartbeats. So the first slow sync silenced the validator.
After 1.5 s its peers stopped echoing its pings. When it woke, it took their heartbeats without an echo for a broken link. The simulator's driver never waits for a disk, so no seed showed it.

**Fix.** The repeats have a thread of their own, and a peer's silence is timed by a clock that stops while we do. [The rule for a quorum](../../quorum.md) has the design and its cost.

**Tests.** `our_own_pause_is_not_the_peers_silence`, in `crates/protocol/src/peers/quorum.rs`, and `one_stall_of_a_quick_disk_is_nowhere_taken_for_a_missing_quorum`.
