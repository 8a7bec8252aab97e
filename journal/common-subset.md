# The common subset: pick one, and let the signature be the vote

The order, the coins and the figures below have changed since: see [favourite.md](favourite.md).

## The problem

The main number is the lag of the slowest epochs, with 8 of 25 validators faulty. On
`data/world-rtt.csv` each all-to-all step costs 100 ms or more, and nearly all the steps are the common
subset's. The baseline used "vote on each", which waits for the slowest of 25 binary agreements. Every
absent or late validator forces one of them through extra rounds, in every epoch.

## How it was measured

`crates/protocol/src/subset/tests/latency.rs` drives the real subset code in simulated time: 25
validators, 50 ms of grace, 2 ms a message, no payloads, no CPU or disk time. The lag runs from the cutoff
until the first final batch reaches the anchor log. Figures are milliseconds, as median / worst of 400
draws of who is faulty (40 for the crashed columns of the variants). The test itself makes only the
first 16 draws, so its limits say nothing of the tails below; raise `RUNS` to see them.

*Slow* validators each send up to 600 ms late. *Splitters* ignore a quarter of the mesh, tell everyone
what they said themselves, send bad coin shares and, as the favourite, are up to 400 ms late. They do
not steer by the votes that they see, so they are not the worst there can be.

## Options

"Vote on each", at the baseline commit, over 200 draws. Its splitters were a little different: up to 600
ms late with their digests, and talking to half the mesh.

| all up | 8 crashed | 1 slow | 8 slow | 8 splitting |
|---|---|---|---|---|
| 788 | 1824 / 1824 | 1155 / 1387 | 1735 / 2314 | 1312 / 2009 |

"Pick one", as [docs/subset.md](../docs/subset.md) has it. The first row holds in every epoch once a sound
validator has the first seat. The others follow a run in which the favourite is among the faulty.

| | all up | 8 crashed | 1 slow | 8 slow | 8 splitting |
|---|---|---|---|---|---|
| sound favourite | 469 | 666 / 666 | | 654 / 666 | 550 / 1085 |
| faulty favourite, first epoch | | 1051 / 1092 | 697 / 1089 | 940 / 1662 | 809 / 2866 |
| the second | | 674 / 758 | 471 / 1089 | 678 / 1662 | 671 / 1292 |
| the third | | 674 / 758 | 471 / 588 | 674 / 879 | 579 / 1234 |

So it wins everywhere but in the far tail under a lying favourite, and a fault is paid for once and not in
every epoch. Eight liars who each behave until they are the favourite gave 697 / 1089, 539 / 1105 and
467 / 1113 in the first three epochs. With all up a validator sends 16 ballots to each peer before the
batch is final; the baseline sent 39 in all.

Each part was then switched off or varied, one at a time. These runs, and the liars taking turns, came
before the deadlock below was fixed. That fix moved no first-epoch figure of the chosen row by over 3 ms.

| | sound: all up | sound: 8 crashed | faulty: 8 crashed | faulty: 8 slow | faulty: 8 splitting |
|---|---|---|---|---|---|
| **chosen** | 469 | 666 | 1051 / 1092 | 940 / 1662 | 812 / 2866 |
| sign only after deciding | 588 | 884 | 1051 / 1092 | 1036 / 2168 | 830 / 2866 |
| that, and no signed echoes | 693 | 998 | 1051 / 1092 | 1097 / 1662 | 1083 / 2455 |
| no NEVER | 469 | 666 | 1330 / 1513 | 1118 / 1718 | 987 / 3443 |
| NEVER after 1 pick, not f+1 | 469 | 666 | 1006 / 1075 | 922 / 1508 | 791 / 2866 |
| NEVER after a quorum of picks | 469 | 666 | 1160 / 1169 | 983 / 1718 | 855 / 2866 |
| 0 for the favourite a step sooner | 469 | 666 | 1051 / 1092 | 1051 / 3468 | 875 / 2411 |
| a carried value sways at once | 469 | 666 | 1051 / 1092 | 940 / 4381 | 812 / 3528 |
| fixed coins 1 1 0 0 | 469 | 666 | 1051 / 1092 | 940 / 2484 | 812 / 2262 |
| fixed coins 1 0 0 1 | 469 | 666 | 1051 / 1092 | 940 / 1994 | 812 / 1827 |
| fixed coins 1 0 1 0 | 469 | 666 | 1051 / 1092 | 940 / 1662 | 812 / 2660 |
| fixed coins 1 0 1 0 1 | 469 | 666 | 1051 / 1092 | 940 / 1662 | 812 / 1619 |

Two rows beat the chosen one, and were still left.

- *NEVER after one pick* lets liars start the timer with a quick pick of their own, and so unseat a sound
  favourite. The model's liars do not try that.
- *Five fixed coins* trim a tail that nine draws in ten never see: the 90th percentile is 1156 either way.
  But the hostile scheduler then reached the real coin in 0 of 4,000 runs, against 100 with three and 4
  with four. A liar who steers gets past any number of fixed coins, so the real one must stay tested.

## What else changed from the first design

- **Digests are signed and simply sent.** Reliably broadcasting them cost two steps, and the pick's own
  broadcast already makes the chosen digests unique and available. The price is more forks to fetch at
  worst; the limits in `docs/subset.md` have it.
- **No coin names later candidates.** All picks are voted on side by side, so any number of faulty ones at
  the head of the order cost what one does. The order is needed only to read the result, so it can come
  from the batch just before, and not from `window` epochs back.
- **Only the favourite's echoes are signed.** Signing all of them would save a step on the slow path too,
  but at n = 100 it means 6,700 checks a validator, and 430 KB of proofs to pass on.
- **Nobody is promoted for being fast,** or liars would earn the seat again and again. A sound but badly
  placed favourite therefore keeps it. By region that gives 467 to 567 ms with all up, and 666 to 828 with
  8 crashed.

## Wrong guesses

- *Skipping BVAL is free.* Voting for a carried value as soon as it was accepted let one late delivery
  split validators who had all settled on 0, and sent them to the real coin: the 4381 above.
- *Voting 0 sooner shortens the slow path.* It mostly turns picks that were about to win into split votes.
- *A validator may count a 0 only when it could cast one.* Two validators each saw a different pick win
  and voted 0 on the other's; a third, who had seen neither win, counted neither vote, and all three
  waited for ever. 4,000 hostile runs of the subset alone missed it (run 9,277 hangs); the full
  simulator and the writing of the proof each found it.
  Waiting for a quorum of DONEs before voting 0 would also cure it, at the cost of a step.
- *Agreements behind the winner are harmless.* Splitters drove them to real coins with bad shares, and
  the model all but stopped under the checks. They are now left once the winner is sure.

## On real processes

`quarry` with world round trips, 25 epochs, median / worst lag in ms. The two were on different 32-core machines;
[docs/performance.md](../docs/performance.md) has them timed alternately on one.

| | all up | 8 crashed | 8 slow | 8 lying |
|---|---|---|---|---|
| vote on each (`baseline`) | 996 / 1,065 | 1,933 / 1,978 | did not keep up | not run |
| pick one (`c698298`) | 616 / 639 | 692 / 745 | 792 / 904 | 1,347 / 2,137 |

With liars the time goes mostly to fetching what they show late to a few, which the model has no payloads for.

## Steps and costs of the algorithm that we kept

These are the steps that an epoch takes once the digests have been sent. Each is one message delay, apart from the
patient wait. [subset.md](../docs/subset.md) explains the messages.

| the favourite is | steps |
|---|---|
| honest and timely | pick, ECHO, **sign** |
| unreachable | pick, ECHO, READY, AUX and NEVER, **sign** |
| reachable, but sends no pick | the patient wait, NEVER, **sign** |
| seen by some, but delivered by none | the patient wait, AUX(0), BVAL(0), **sign** |
| delivered by some, too late | the patient wait, and then on to the first real coin or beyond: nine steps or more |

At n = 25, our model sends each peer about 20 ballots of 5 KB an epoch. Each validator checks about 2n signatures, and handles about n² hashes. `Ballot::cost_us` bounds a ballot's work.
After a bad signature or coin share, no more of that sender's are checked in that epoch.

**Lying digests.** A liar may give each honest validator another fork of its lane, which all must then fetch. But [vouching](../docs/subset.md#forks-and-vouching) lets honest picks list the forks of only one digest
of each liar, nothing is fetched before the epoch's end, and a long fork [is held back](../docs/protocol.md#how-much-is-acked-without-a-certificate). Beyond its own digest's, a peer is asked for
only about n branches at a time. A pick that is slow to fetch loses, and each fork gets its lane barred.
