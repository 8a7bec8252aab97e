# A large wave just before the cutoff loses votes on a mesh with little time to spare

**Status:** open.  **Found by:** a tester on real processes.

**How it showed.** A whole epoch's load came through two of seven validators, in a wave that ended 2 s before the cutoff. After
[two other fixes](bug-fleet-is-refused-at-one-validator.md), 91 to 100% were counted. In a run on a starved machine only 52% were, and 16% got no receipt.
`4fea194` is reported to count such traffic in full.

**Cause.** Three defences add up. A lane that was quiet gets a long tail accepted only after a round of heartbeats, and near the cutoff only half a
lead at a time. So receipts are slow, and each client asks f more validators. Their gates take the slow receipts for a jam within a second,
and admit less. If that lasts, they prove the jam, and a client with under 1.4 s left gives up.

**What was tried.** These are single runs of that trace on a shared machine, before those two fixes, when it had 53 to 82% counted.

| switched off | counted | why it was not kept |
|---|---|---|
| the limit on tails | 96% | liars can then hold a batch up for 4.4 s |
| the gate's jam | 91% | a lasting overload is then not shed. In the simulator the lag rose from 1.5 to 4.2 s |
| the limit on wasted work | 89% | a forger could then stall a validator at a cutoff |
| all three | 100% | |

We also let no jam begin until receipts had been slow for two and a half times their goal. On the starved machine 73 to 89% were then counted,
and under 0.3% got no receipt. But in the simulator the lag in the epoch after an overload rose from 1.4 to 3.4 s, so it was not kept.

**Test.** `a_wave_that_ends_two_seconds_before_the_cutoff_is_all_counted_by_a_slow_mesh`, in `crates/sim/tests/sim/intake.rs`.
