# After an outage or a start, a slow mesh opens an epoch too late for its votes

**Status:** open.  **Found by:** the benchmark.

**How it showed.** With 2.9 s more on every link, the worst epoch of `quarry` counted anything from 4.7 to 100%. The simulator counted 99.7%.

**Cause.** We read `tidemark_busy_total` during such a run of seven validators. Of 491,000 refusals, 432,000 were `lane_full`, all in the first epoch, which counted 24%.

On those links, validators take 24 s to connect and hear each other, and their first agreement takes 15 s more. Only three epochs are open meanwhile.
The benchmark began its load as soon as they were ready, in the fourth or the fifth. In one log, the batch that opens the fourth came 0.9 s after that epoch's cutoff.
So those runs measured a mesh that was still starting. Any outage of about two epochs does the same on such links.

A refused client comes back half way to the cutoff. In the simulator that saves 99.99% of the votes if the epoch opens 2 s before its cutoff, and 75% at 1 s.

**A wrong step.** `2aa9cf0b` and `dde472a6` had the benchmark hold back its load until a slow start had made its batches. That changed the measurement and not the system, so we took it out again.
The load begins as soon as the validators are ready, and every epoch of it is reported.

**What was tried.** `1ef85987`, on the branch `attempt/votes-await-their-epoch`, keeps a timely vote at the desk until its epoch opens. But its client meanwhile joins other validators' queues too.
All those copies are then packed at once, and use up leads that the epoch's later votes need. These are single runs of ten simulated validators.

| the epoch opens before its cutoff by | refusing | keeping |
|---|---|---|
| 6 s | 100% | 98.8% |
| 4 s | 100% | 85.0% |
| 2 s | 99.99% | 86.1% |
| 1 s | 75.1% | 89.1% |

[A wider schedule](../../open-epochs.md#slow-agreements-a-schedule-that-widens) does not help here, since this epoch opens with the first batch after the outage. The same holds for the first epochs of any slow spell, and for a single long stall.
That page says why we open no epoch by the clock. The test now counts 91.5% of the votes.

A network that expects such links can raise `window` in its genesis.

**Test.** `votes_that_come_before_a_slow_mesh_has_opened_their_epoch_are_all_counted`, in `crates/sim/tests/sim/slow_links.rs`, is an expected failure.
