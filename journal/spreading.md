# Clients spread, and share what they learn

## The problem

A client asked a second validator at 700 ms, and nine at 1.3 s. In a wave nearly every receipt takes longer than that, so the
copies came just when the mesh could least afford them. Each key of a fleet had to learn that for itself, and each drew its
validator from the whole world.

## The design

`67218f3` has the code, and `docs/api.md` has the rules.

- **Patience rests on f + 1 validators being slow,** which f liars cannot fake. A fleet that spreads over its nearest f + 1 sees
  that in its first tries, at no cost. So all the keys of a client share one list of strained validators.
- **A copy says that it will queue only as long as its request has waited.** A longer queue would explain the wait.
- **A client keeps to a validator until that has 16 more of its requests than another.** So a lone client has one connection,
  and a fleet's parts leave in runs that merge. We did not try other numbers.
- One list took the place of the slow ones, the strained ones and convalescence. One record for each validator took the place of
  the home's strikes and the substitute. Proofs of a jam went.

Failover and experience have 519 lines of code where they had 501, and the survey adds 36. So it has fewer mechanisms, but is no shorter.

## What each part gains by itself

Two simulated epochs of `wave`, with 8,000 submitters who sign bundles, against the gate. Requests are not merged in the simulator.
Each cell has asks a request and the receipt p99 in ms. These are single runs of drafts.

| processors slower by | before | nearest nine, lone clients | and three quarters in fleets |
|---|---|---|---|
| 20 times | 1.00; 648 | 1.00; 432 | 1.00; 430 |
| 30 times, first wave | 3.31; 2,761 | 2.68; 2,068 | 1.23; 943 |
| 30 times, second wave | 1.48; 1,243 | 1.06; 787 | 1.01; 685 |
| 20 times, eight fail at the second crest | 4.18; 2,498 | 4.10; 2,112 | 2.55; 1,942 |
| 30 times, the same | 5.81; 7,632 | 5.75; 4,833 | 3.10; 3,233 |
| counted in that last case | 98.93% | 99.77% | all |

Sending a copy to any validator, and not to a near one, took lone clients' first wave to 1.96 and 1,469. But in the last case it made
fleets worse: 3.47, 4,108 and 99.97%. We kept it, since waves are far more common than eight failures.

As adopted, `crates/sim/tests/sim/waves.rs` gave 1.28 and 1,060 at 30 times, and 2.78 and 2,218 with the failure at 20 times.
With the waiting room and a cheaper beat, it gives 1.31 and 1,246 at 35 times, and 2.41 and 1,909.

With the `worst` liars and processors of the usual speed, all were counted, with a p99 of 1,301 in the first wave and 578 in the second.

## Real processes

`bench --workload wave --fleets 0.75 --spread --epochs 4 --rtt data/world-rtt.csv`, against the gate, on one 32-core machine whose host
was busy. Three runs of each took turns. The second column also has a cheaper load generator, so not all its gain is the client's.

| | at `175d83a` | with this change |
|---|---|---|
| asks a request | 3.72, 3.19, 2.90 | 2.06, 1.24, 1.55 |
| receipt p99, ms | 7,971, 6,024, 4,763 | 5,522, 1,678, 2,693 |
| refused as `busy`, thousands | 288, 229, 195 | 125, 10, 38 |
| validators' cores | 8.0, 7.0, 7.0 | 7.1, 6.2, 6.6 |
| counted in the worst epoch | 99.92%, all, all | all |
| the load ran too late to trust | every time | the first time |

So the aim of 1.2 asks was missed. The benchmark's clients share a survey for each region, whose cost is thus left out.

## An overload without proofs of a jam

`a_load_that_was_all_counted_is_all_counted_again_after_one_epoch_of_overload` wants 99.9% in the last column.

| counted | in the overload | the next epoch | the one after |
|---|---|---|---|
| before, with proofs | 75.1% | 88.4% | 100% |
| without them | 75.4% | 93.3% | 94.9% |
| and a strained client asks f + 1 at 3.4 s, not 2.0 | 74.2% | 93.2% | 97.1% |
| and a vote that has planned to come back gives up at its cutoff, with no discouragement after a slow receipt | 75.4% | 97.4% | 99.88% |
| **adopted: any vote that believes a `busy` gives up at its cutoff** | 74.2% | 98.8% | 100% |

So what a proof really did was to keep late votes from spilling into the next epoch. Without proofs, lone clients make 9.0 asks in the
overload where they made 5.5.

With the waiting room, that test gave 75.1%, 100% and 100%, at 9.2 asks. Joining every refused copy's queue before the cutoff, with a wait of 1.75
times and not twice, made that 75.7%, 97.9% and 100%, at 11.1. We pay that, because liars could otherwise make votes late in any long wave.

## Queues that move

A fleet copied whatever waited at its slower validators, although they were serving it all the while. Now it sends no copy while the validator serves its
other requests and f + 1 have been half as slow. In a model of uneven queues, asks fell from 1.66 to 1.195, but the p99 rose from 2.6 s to 4.4, since copies are free there.

These are single simulated runs of a cold wave of 48,500 votes, at 40 times slower. All were counted.

| | asks | deliveries | p99 |
|---|---|---|---|
| the window's earlier goal | 3.32 | 31.6 | 4,092 |
| [its new goal](waiting-room.md#one-goal-for-all-and-waits-that-hold) | 3.03 | 29.0 | 3,795 |
| **and this rule** | 2.88 | 28.3 | 3,714 |
| and a copy queues for half the wait so far | 2.94 | 27.7 | 3,645 |
| or for 700 ms less than it | 2.97 | 27.7 | 3,574 |

The last two trade copies for refusals, so we left them out. **The aim of 1.2 asks is missed,** mostly because each cold lone client asks nine. In a lighter wave, letting
a refused copy put the rest off by 1.4 s took asks from about 2.4 to 1.57, and left the p99 as it was. We did not adopt that, since two liars could then hold a vote for over 2 s.

## Open

- **A lone client's first slow wave costs nine asks,** and a later one costs a copy every 1.4 s. Liars may hold a vote for only 2 s,
  so a client that knows nothing must hear from f + 1. Only a proof that it can be shown would spare it that.
- **A client that knows of long queues gives a silent validator 1.75 times their length.** With queues of 2 s, a vote that is sent to a
  frozen validator 5 s before its cutoff was late. That is [partly fixed](bugs/clients/silent-validators-make-a-vote-late.md).
- **A client that lists f + 1 believes one `busy`.** If its first validator and its copy's both lie, only a paid retry follows, perhaps too late.
- One key that f + 1 keep refusing with a retry time spends the credit of keys that take turns with it.

## The losing side: signs of life

Commit `bcc9e59` hedged on silence, and not on slowness: a validator that answered `/livez` was given until 2 s before the cutoff. On one
32-core machine, lone clients' asks in `wave` fell from 2.9 to between 1.2 and 1.6, and the p99 from 5.5 to 7.8 s to between 2.1 and 3.6. That is
better for lone clients than what we adopted. But liars could give signs too, and hold an early vote for 10 s. The overload above ended at 94.9%, and
at 88.5 to 96.9% in seven variants that kept the signs.

It also tried how far to spread, with 8,000 lone clients on links of 10 Mbit/s, before bundles.

| | asks | deliveries | receipt p99, ms |
|---|---|---|---|
| before | 5.58 | 48.7 | 6,051 |
| spreading over the nearest 5, alone | 5.05 | 50.7 | 6,759 |
| patience alone | 1.63 | 27.6 | 3,300 |
| patience, and the nearest 3 | 1.64 | 25.6 | 2,537 |
| the nearest 5 | 1.52 | 25.7 | 2,638 |
| the nearest 9 | 1.51 | 24.8 | 2,468 |
| all 25 | 1.00 | 24.1 | 1,288 |

Drawing from all 25 is best when links are full, but adds up to 330 ms in a calm mesh. So a client takes the nearest f + 1 that are
not strained, and reaches further as they fill.

## Wrong guesses

- *Nothing need replace convalescence.* After an outage, copies at 700 ms held a mesh with 10% to spare at 81% for good. A client
  without credit now waits twice as long.
- *List the validators that failed in an outage as strained.* Clients then stayed away from home, or believed a single `busy`.
- *Spent credit can stand for discouragement.* Clients came back too soon in a lasting overload: 1.48 asks where 1.2 are allowed. Hope after one prompt receipt gave 1.21.
- *A refused copy counts as a try.* Then no honest validator held the vote of a client whose first was frozen.
- *Join the shortest of the queues that refused a copy.* A liar need only name a short one, and 17 of 500 such votes were in time.
  Joining one by lot saved about two thirds, and joining the rest just before the cutoff saved all.
- *Counts of tries hold still under the client's lock.* They fall on other threads, and large fleets panicked. Only separate machines showed it.
- *Pardon a strained validator at random.* Stale honest names lingered, and eight liars kept the list full. The oldest goes first.
