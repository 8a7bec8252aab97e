# Flat tails against earned ones

## The problem

A validator acks only so much of a lane beyond its last certificate, and a lane *earns* a longer tail by carrying much ([liars-costs.md](liars-costs.md)).
That takes shares, offences, warnings and excuses, and a lane that was quiet has earned nothing when a wave comes. The limits also counted submissions,
though a claim in a bundle costs much less than one that is signed alone. We wanted one *flat* limit, in bytes.

## What the lead must be

These are computed. A certificate is shown about 0.4 s after its parcel was packed, on world round trips.

| the busiest lane's quarter of | claims a second | in flight | default lead |
|---|---|---|---|
| a tenfold wave | 180,000 | 72,000 | 125,000 |
| its fifth epoch, which is 1.4 times as large | 252,000 | 101,000 | 125,000 |
| a steady 400,000 a second | 100,000 | 40,000 | 125,000 |

An uplink of 1 Gbit/s sends 24 peers 186,000 bundled claims a second, or 72,000 lone ones, so it fills before the lead does. The largest of those lanes has
1.2 million claims in an epoch, of the 2 million allowed, and 30 parcels in flight, of 64. So the default limits are enough. The lead still counts submissions:
it is a signed rule of the genesis, and bounds a batch's entries.

## Bytes

A bundle counts as 68 bytes, and 36 more for each claim. A real link carries less, since it leaves out hashes that it has sent, but a liar's hashes can all be new.
So tails and the pace allow 1.8 times as many claims in bundles of three, and liars no more bytes than before.

## Both sides

Every figure is one run of `tidemark-sim pace`, in ms, with the gate still in place. Workloads ran for one epoch, which is the worst for earned tails, at 1 Gbit/s.
Their clients neither spread nor retry. `quarry` and the attacks ran at 200 Mbit/s, and attacks with no workload show the median of three epochs.

Flat tails are `f22ee3d`. Each lane has a 24th of a lead, and all share a 12th more. At the cutoff a digest waits for peers to report a longer tail.
That commit's wait is a later guess than the one that was measured, and has not been run.

| | earned, in submissions (`f0f356a`) | flat | **earned, in bytes** (`d50dc6f`) |
|---|---|---|---|
| `cutoff`: last moment; p99; lag | 96.4%; 495; 496 | 100%; 462; 653 | 100%; 302; 490 |
| `cutoff --singles` | 96.4%; 527; 494 | 100%; 592; 739 | 97.4%; 529; 493 |
| `wave --scale 10`: counted; p99 | 100%; 673 | 100%; 634 | 100%; 601 |
| the same, `--singles`: counted | 74.9% | 69.7% | |
| `quarry`, either way: lag | 480 | 478 | |
| `quarry --singles` under `worst`: p99; lag | 479; 1,012 | 564; 1,387 | |
| gluts for one validator, 500 and 20 ms before the cutoff: lag | 1,030; 1,045 | 1,173; 1,068 | |
| gluts for 11 and for 16, which liars say they have too: lag | 1,023; 877 | 1,274; 1,163 | |
| `earned-glut`: lag, and the worst | 975; 1,265 | 1,125; 1,151 | |
| `replay-as-client`: lag | [780 to 870](bugs/load/replays-at-the-cutoff.md) | 1,037 | |

The last column also has [quiet lanes that rest](beat.md). With lone signatures, as in these attacks, its limits are those of the first.

**We kept earned tails.** Flat ones need no history, and count a quiet lane's rush better. But they gain almost nothing in a wave, since away from the
cutoff a quorum's word already lifts the limit. They pay for every rush with a round of reports, and they failed three of the simulator's tests of liars.

## What else we tried with flat tails

| change | result |
|---|---|
| no wait for reports at the cutoff | `cutoff --singles` counts 85.1%. Gluts for 11 cost 1,014, so the wait is their whole extra cost |
| a 16th of a lead, and nothing shared | gluts for one cost 1,451, and `quarry --singles` has a lag of 557 |
| a 32nd, and nothing shared | they cost 1,306. `quarry` has 538, and 603 with `--singles` |
| no pace in the last 250 ms | takes 70 to 85 ms off `cutoff`'s p99, but lets a flood get in front of the last votes |
| twice the limit on a tail that some peers lack | gluts for 16 cost 1,420 |
| a wait of a whole patience from each parcel's arrival | gluts for nine cost 1,255, up from 1,108 |

The second and third rows had a cruder wait, which began again whenever a tail grew.
A review found that a frozen lane's tail would hold the shared part for a whole epoch, and that forks were not charged to it.

*Wrong guess: a submitter's surplus can go at a fixed pace, whatever the tail.* That passed the tests of floods, and saved a function. But a few keys could then make one
parcel larger than peers accept while eight are silent, and nothing behind it would be acked before the cutoff.

## Shorter tails near the cutoff

Tails grow with the registry, and uplinks do not. So we tried bounding them in an epoch's last sixth. These are single simulated runs of two epochs, at ten times the size and 1 Gbit/s.
The liars play `earned-glut` with 4,000 submitters' keys, under `wave`. With their usual 200 keys, the lag is only 1,306 without any bound.

| | worst lag under the liars | last moment of `cutoff`, without liars |
|---|---|---|
| **no bound** | 4,090 | 100% |
| shares of a lead of 25,000 at most (`5ddb6254`) | 2,114 | 81.8% |
| a share of 4,096 at most for each lane | 714, perhaps only because the liars' parcels were too large for it | not run |

**We kept no bound.** It would lose honest votes in every such rush, to save time under an attack that needs thousands of keys.

## What is left

- **At ten times the size, liars can push the lag past 2 s.** Gluts for 16 cost 2,195 with earned tails, and 1,952 with flat ones. With flat ones, gluts for all 17 cost 2,069,
  and for one 1,749. Lanes that first earn their tails cost **3,758**, and 1,040 in the next epoch, once they have lost their shares. That is the price of our choice.
  The runs with earning, or with gluts for 16, also had over 400,000 refusals and counted 85 to 98%. We did not trace the cause.
  The limits grow with the lead, which is ten times as large, while links are only five times as fast.
- With lone signatures, a rush in a lane's first epoch misses 98%. Over three epochs it has 99.8%.
- A tenfold wave of lone signatures is too much for the busiest uplink, so its clients must spread.
