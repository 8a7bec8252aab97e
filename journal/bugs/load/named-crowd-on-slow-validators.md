# Clients that ask nine validators cause too many copies when the validators are short of processor time

**Status:** open.  **Found by:** a tester on real processes.

**How it showed.** With 25 real validators and their clients on one machine, the first two epochs of `fanout` made 41 to 47 deliveries a submission,
although the clients [named the validators that they asked](first-fanout-multiplies-copies.md). The least is 24, and the target 30. Every vote was counted.

The simulator shows the same once its validators are slow enough. This is a tenth of `fanout`, so a slowness of 10 stands for the rated load.

| slowness | deliveries | with a wait three times as long |
|---|---|---|
| 10 | 27.1 | |
| 20 | 28.8 | |
| 30 | 31.4 | 28.2 |
| 40 | 41.9 | 44.4 |

**Cause.** One of the nine packs a submission, and the others wait for its copy. They pack it themselves if that copy is overdue, or if the cutoff
comes first. The slower the validators are, the more submissions meet one of those two. We have not measured the share of each on real validators.

**What was tried.** Waiting three times as long helps only a mesh that is just over the target, and it would triple the delay that a faulty validator
can cause. Not packing at the cutoff would let one faulty validator of the nine make the vote late, which is what such a client asks nine to prevent.

**Since then.** With bundles, real validators make 25.5 deliveries under the whole of `fanout`. At a slowness of 40 the simulator makes 32.7, now that
[the second of a crowd packs before the rest](../../crowds.md). Most of the needless copies are packed at the cutoff.

**Test.** `a_client_that_asks_nine_slow_validators_has_its_submissions_sent_round_about_once`, in `crates/sim/tests/sim/intake.rs`.
