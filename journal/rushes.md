# Counting a rush at the cutoff

[Tails](tails.md) have since come to count bytes.

## The problem

The `cutoff` workload sends 30,000 submissions in the last 200 ms of each epoch. Only about half of them were counted in
their own epoch. We blamed the limit on a lane's uncertified tail, which keeps liars from handing one validator a glut
([liars-costs.md](liars-costs.md)), and we meant to redesign it.

**That guess was wrong.** With the limit switched off, 52% were counted, against 45% with it.

## Where the votes were lost

We had each validator log what became of every submission that named the epoch that was closing. All real runs on this page
were on one 32-core AMD EPYC without AVX-512, which also ran the clients, with world round trips. Each is one run of 3 to 5 epochs,
with that logging on.

| of about 33,000 an epoch, at `ca9f0a5` | lost |
|---|---|
| packed in time, and left out of the batch | 0 |
| at the desk in time, and not packed | 10 to 1,000 |
| reached a desk within 100 ms after the cutoff | 1,900 to 9,300 |
| reached one later still, mostly after a refusal | most of the rest, from the second epoch on |

So there were two causes, and neither was the tails.

1. **The gate.** The first rush shut it. It then stayed tight before each cutoff for an epoch, and its own refusals renewed
   that. The hold has been removed ([gate.md](gate.md)).
2. **Late arrival.** The last moment is 200 ms long, so each 2 ms between a client and the desk costs 1%. In a rush that delay
   grows to 100 ms, because the processors are full. Much of that work was ours to avoid: from about 130 ms before the cutoff,
   every validator checked every parcel.

## What we tried

| `cutoff`, with the gate's hold gone | counted | lag | receipt p99 |
|---|---|---|---|
| a lane stays open until arrivals pause, for 80 ms at most | 90.1% | 828 to 1,480 | 936 |
| that, and a tail is checked by everyone only when its lane closes | 92.4% | 905 to 1,031 | 697 |
| that, for 160 ms at most (kept) | 97.5% | 903 to 1,067 | 760 |

The second row deletes a rule. Certificates go on arriving until the lane closes, and each spares 14 validators their checks.

The pause is a sixth of the round trip to a quorum, so it costs the same small share of the lag on any network: about 30 ms under `quarry`.
Anyone can keep a lane open for the whole 160 ms by sending it a steady trickle. Under `worst` the median lag has only 120 ms to spare.
But the attacks that cost lag in every epoch withhold lanes, so a validator that saw a lane close late waits only 80 ms.

With the second row's settings, `burst` had 99.6% counted, a worst lag of 597 and a p99 of 553. `quarry` had 99.7%, 592 and 352.

In the simulator, with links of no limit, the code that we kept counts 98.9% under `cutoff`, with a worst lag of 583 and a p99 of 455.

Keeping lanes open showed up an older flaw: under `borrow-all`, replays gave honest submitters false crowds, and the p99 rose to 634.
Two narrower cures failed: earning trials only by packing, and ignoring only the copies that come after the cutoff. Now no late copy teaches a crowd.

**Packing the last moment twice**, in this epoch's lane and at once in the next, was meant to spare a second round trip to a parcel
that misses its quorum. The table shows that parcels hardly ever do. In the simulator we copied all that was packed in the
last 150 ms and had no certificate yet (`2412799`):

| receipt p99 | packed again only when in doubt (kept) | packed twice |
|---|---|---|
| `cutoff` | about 305 | 304, with 23,000 more copies an epoch |
| `quarry`, 8 silent | 426 | 426 |
| `quarry`, 8 liars that close early | 430 | 430 |

**Full shares from a lane's first epoch.** A lane's share of long tails counts two epochs' traffic, so it is halved when the load
begins. Counting the larger of the two mended that, and the runs above had it. But liars then earn a full share at once too, and
`earned-glut` missed its receipt p99 over three epochs, so it was not kept. It changes nothing from the second epoch on.

## The pause was costing every ordinary epoch

We had reckoned that the pause costs `quarry` about 30 ms of lag. On a quiet machine it cost up to 90. One request in a hundred comes
after its cutoff, and each of those began the pause again. Any desk with 35 submissions waiting took the whole pause, so some lane
nearly always had bad luck. The pause now grows with the size of the rush. These are single runs of 3 to 23 epochs, with world round trips
and AVX-512. Runs of `cutoff` this short understate the share counted, since a lane has half its share in the first epoch.

| a millisecond of pause for every | `quarry`: median lag | counted | `cutoff`: median lag | counted |
|---|---|---|---|---|
| 1 waiting | 554 to 587 | 99.7% | 636 to 677 | 98.0 to 99.2% |
| 50 | 502 | 99.3% | 619 | 96.6% |
| **64** | 500 | 99.3 to 99.5% | | |
| 200 | 495 | 99.1% | 604 | 97.2% |

Three of these runs had a receipt p99 of about 350 where we expected 322, and we nearly blamed the change. Other work had been
running on the machine, and without it the p99 was 322 again.

## Honest lanes that were taken for liars

After a partition, the far side pulls what was packed during it. That looked like a glut, and cost the lane its share for
12 epochs. We first made every first offence cheap, but `earned-glut` then struck again in its third epoch. What we kept never
forgives an offence that held up a batch while we had a quorum. It excuses epochs in which the quorum was lost, and gives one warning for
an offence before the cutoff.

## What is left

- **Without AVX-512, `cutoff` misses its lag of 900 ms and its p99 of 600.** Digests are sealed 550 to 680 ms after the cutoff, against 220
  under `quarry`, while 25 validators on one machine each check most of the rush. At half the load the row was met, with 99.4%, 823 and
  597. A certificate sent after the closing parcel would spare most of those checks, for one more round trip.
- **`fanout` counts only 73%**, with a lag of up to 1,682 and a p99 of 1,344. It fills the machine: the load itself ran 214 ms late, and nearly
  all that was lost came over 100 ms after the cutoff. In the simulator, where each validator has its own processors, it counts 100%.
- **At 200 Mbit/s the busiest lane cannot carry its part of the rush**: 21 MB, which takes 840 ms. The simulator counts 93.8%, with a p99 of 2.1 s.
  Handing submissions to quieter lanes would cure that. We did not build it.
- A trickle to one distant validator can make its lane close too late for its peers' grace. They then don't wait for that lane in the
  next epoch, so its last parcel may be late. `borrow-all` makes a few lanes late in this way, and no vote was lost there.
- **`fanout` makes 135 deliveries a submission over 25 epochs** (`5244124`, with AVX-512), where it made 28 at `eee0d08`. So crowds are no longer
  learned, or no longer waited for, on real processes. We had blamed the machine, and had looked only at runs too short to show it. The cause is not found.
  Both the trials that a crowd must now pass and the rule that no late copy teaches one are newer than that commit.
  Validators also gave 1.6 million `busy` refusals in that run, so look at `tidemark_busy_total` first.

## The rules for tails and packing at `2046395`

A validator acks only a limited tail of each lane. That is 40 kB in any case, or a few hundred submissions. It is more if the
lane has lately been carrying much. It also acks whatever a quorum say that they have stored. Liars can say that falsely,
so near the cutoff such a tail is limited to half a lead, and to less the more peers lack it.

A few busy clients could give an honest lane a long tail too, and so delay everyone else's receipts. So while its tail
is over half of what its peers accept, an owner packs only each submitter's first five submissions of the epoch. At the
cutoff it packs the rest behind them, as far as its peers accept.

Many keys can do the same with a few submissions each. So in an epoch's last sixth, an owner packs only so much in each
beat: about 50 kB in a quiet lane of 25, and more in a busy one or a smaller mesh. The submissions that arrived in different beats take turns, so a
vote does not wait behind an earlier flood. And each lane begins at another part of a flood, so that if all are sent the
same one, they soon hold each other's copies and need not pack the rest. At the cutoff, whatever is left is packed last.

Liars could also fill their lanes in every open epoch while a validator is cut off, and it would have to fetch them all before the mesh
could resume. So while an earlier epoch is open, a validator acks only the start of each lane, until it seals. That is 2/f of a full lane, or of
200,000 submissions if that is more: 50,000 in a mesh of 25. It acks the rest as soon as the earlier batch is final.

An owner also stops packing for a submitter that has used as much of the lane as is still free. So one key cannot fill
a lane, however large its quota is.
