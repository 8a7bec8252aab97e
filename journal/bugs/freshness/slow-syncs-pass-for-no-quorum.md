# Slow syncs passed for a missing quorum

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Every sync took a second. All four validators ran, were connected and made batches, yet 59 of 357 votes were refused as `no_quorum`. With half a second, 28 of 356 were.

**Cause.** A heartbeat waits for the disk like every message. A few syncs in a row outlast the 1.5 s after which a peer counts as silent.

**Fix.** While its disk lets out no heartbeat, a validator sends the last one again. A peer counts a repeat towards its quorum, and for nothing else: it does not time it, rely on its sender, or wait for it.
A fresh heartbeat could not skip the disk, since it tells of batches and signatures. A new message would have needed a new format, whereas the released program already bears repeats.

**Cost.** The repeats go on for up to 6 s. So if more than f disks hung, votes waited that much longer for their refusal, until [the rule for a quorum](../../quorum.md) told slow disks from hung ones. A disk that takes longer than that over one step still counts as hung.

**Test.** `slow_disks_do_not_pass_for_a_missing_quorum`, in `crates/sim/tests/sim/syncs.rs`.
