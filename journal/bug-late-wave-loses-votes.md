# A large wave just before the cutoff loses votes on a mesh with little time to spare

**Status:** open.  **Found by:** a tester on real processes.

**How it showed.** A whole epoch's load came through a few validators, in a wave that ended 2 s before the cutoff. On 25 real validators on one
machine, 11 to 28% got no receipt, where `4fea194` counted all. After [two other fixes](bug-fleet-is-refused-at-one-validator.md), seven real validators
count 99.8 to 100% of such a wave, but we have not run 25 again. In the simulator, 25 slow ones count 97%.

**Cause.** Three defences add up. A lane that was quiet gets a long tail accepted only after a round of heartbeats, and near the cutoff only half a
lead at a time. So receipts are slow, and each client asks f more validators. Their gates take the slow receipts for a jam within a second,
and admit less. If that lasts, they prove the jam, and a client with under 1.4 s left gives up.

**What was tried.** These are single runs on seven validators and a busy machine, before those two fixes. Lanes then packed at a tighter
[pace](bug-many-keys-make-votes-late.md) than now, and with nothing switched off 53% were counted.

| switched off | counted | why it was not kept |
|---|---|---|
| the limit on tails, and that pace | 96% | liars can then hold a batch up for 4.4 s |
| the gate's jam, with its bound doubled | 91% | a lasting overload is then not shed. In the simulator the lag rose from 1.5 to 4.2 s |
| the limit on wasted work | 89% | a forger could then stall a validator at a cutoff |
| all three | 100% | |

We also let no jam begin until receipts had been slow for two and a half times their goal. That raised the share counted on a starved machine
from 52% to 73%, and cut those with no receipt from 16% to almost none. But in the simulator the lag in the epoch after an overload rose from 1.4 to 3.4 s, so it was not kept.

**Test.** `a_wave_that_ends_two_seconds_before_the_cutoff_is_all_counted_by_a_slow_mesh`, in `crates/sim/tests/sim/intake.rs`.
