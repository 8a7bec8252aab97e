# A simulator in which work and bytes cost time

## The problem

A million seeds had passed, and our own liars cost 0.2 to 0.4 s more than crashes did. Then a review that read the
code stopped the mesh, changed a result, and made every epoch take 3.7 s. The simulator could not have found those
attacks. Checking a signature and sending a megabyte were free in it, its liars had no parameters to vary, and its
check on pace allowed a whole epoch.

```
cargo run -p tidemark-sim -- pace worst --epochs 300    # one plan, by name, against the targets
cargo run -p tidemark-sim -- search lag                 # or receipts, or lateness
crates/sim/planted/run.py attack:                       # take each cure out, and see the attack work
```

## What is charged

| resource | how |
|---|---|
| the voting thread and the workers | signatures, hashes and coin operations are counted where they are done (`types/src/meter.rs`), and priced at twice what we measured on a Xeon. Each message, byte and submission has a price too |
| the network | 200 Mbit/s each way for each machine, shared among its busy links. A link has the real limits on a message, a queue and unread bytes, and a full queue ends its connection |
| the disk | as in the real shell, steps go on during a sync and share the next |

Liars pay for bandwidth, and have as many processors as they like. Not charged: sorting and other work that neither
signs nor hashes, memory, and congestion control.

A **pace run** has 25 validators on `data/world-rtt.csv`, real epochs and limits, two workers each, and about 110
honest submissions an epoch, with a rush in the last 500 ms. A quarter of the clients do not say `sole`. The targets are
a median lag of 1.25 s, no lag over 3 s, 99.9% on time, and a receipt p99 of 500 ms. With eight validators down it
gives a lag of 630 ms, where the speed of light allows 603. The load is light, so it says nothing about overload.

## Choices

- **Count the work, or use the protocol's prices.** The protocol charges each peer by a list of prices. An attacker
  looks for the work that the list has missed, so a simulator that read the list would miss it too. Timing the real
  work, as the review did, would make a seed depend on the machine. So we count.
- **Remember signatures, or fake them.** One thread checks each signature for all 25 validators. A fake would need a
  switch in the product that makes it insecure. Instead the simulator's thread remembers the signatures that have
  passed, which changes no verdict. That paid for the new accounting: a seed with four validators took 58 ms before
  and 62 ms after. A pace run takes about a second an epoch.
- **A search that breeds.** It starts from every plan in `crates/sim/plans.toml`, and varies who lies, their attacks,
  whom they show things to, and when. A trial lasts a few epochs. Winners are then run for 300.

## The attacks, before and after

"Before" is the protocol of `76407a6`, where the costs first appear, in runs of two to six epochs.

| plan | before | after |
|---|---|---|
| `bait`: fill honest lanes | 72% on time, 40 refused | all on time, none refused |
| `starve`: keep one validator behind | it stayed behind until the next cutoff, for a lag of 2.1 s | lag 477 ms |
| `stall`: withhold a listed parcel | median lag 1,688 ms | 1,133 ms |
| `forge-endorsements` | median lag 2,804 ms, receipt p99 3.9 s | 628 ms, 380 ms |
| `forge-answers` | median lag 1,070 ms | 578 ms |
| `shy`: a slow favourite | up to 1,392 ms, and it kept its seat | up to 681 ms |
| `crowd` | receipt p99 1,120 ms, 70% of the last moment on time | 308 ms, all on time |
| clocks stepped 30 s, eight and then eight more | a batch 6.5 s early, 11 refused | no effect |

Four of these did less harm here than in the review, which had 2 batches of 20, 3.7 s, receipts of 4.8 s and 1.8 s
from `starve`, `stall`, `forge-answers` and `shy`. Its links had no jitter and no limit on bandwidth.

With each cure taken out again (`crates/sim/planted/bugs.toml`), the attack's test fails:

| cure taken out | what the simulator saw |
|---|---|
| packing only on the beat, and muting for a bad quorum | 59% on time, 47 refused |
| checking every answer with batches | no batch again, for as long as the run lasted |
| letting a decided agreement rest | an honest validator voted in round 51 |
| charging and muting a forger | median lag 3,361 ms, receipt p99 3.6 s |
| asking f + 1 holders, and suspects last | median lag 2,738 ms |

## What it found in the new protocol

- **A glut.** Each liar sends a whole lead to one honest validator, whose digest lists it. Sixteen peers then fetch
  11 MB each from that validator: 7.7 s, in every epoch. The first cure fell to small parcels sent 2.5 s before the
  cutoff, and the lag then grew to 29 s, because each timeout made the holder send everything again. It took
  `epoch/answers.rs` and a second version of `epoch/tails.rs` to bring these to 1.0 s and 0.8 s.
- **Made-up crowds still slowed receipts**, to a p99 of 873 ms over 30 epochs. Passing over a lane that had failed was
  not enough, since each validator learned that anew for each submitter and each liar. We considered a mesh-wide list of
  such lanes, which honest lanes would flush, and a pause in all waiting after a failure, which would switch crowds off
  just when a real overload needs them. Now a crowd must prove itself, from a small budget of trials.

## The winners

The searches tried about 230 tactics for lag, 70 for receipts and 160 for lateness. That is few, and they left out the
attacks that cost most to simulate, which we varied by hand. Every submission in these runs was on time.

| plan | epochs | median lag | worst lag | receipt p99 | at |
|---|---|---|---|---|---|
| `worst` | 300 | 1,131 ms | 1,895 ms | 387 ms | `853602d` |
| `worst`, with the liars in five different places | 25 | 1,145 to **1,284 ms** | 1,897 ms | 383 ms | `d8094ff` |
| `worst-for-receipts` | 300 | 574 ms | 1,586 ms | 381 ms | `853602d` |
| `long-timeouts` | 300 | 1,109 ms | 1,680 ms | 342 ms | `853602d` |
| `mix` | 300 | 662 ms | 1,843 ms | 380 ms | `853602d` |
| `earned-glut` | 60 | 974 ms | **3,156 ms** | 301 ms | `d8094ff` |
| `earned-glut`, with smaller shares | 50 | 968 ms | 2,979 ms | 299 ms | `3d0a7f2` |

Figures in bold miss their target.

- **`worst`** costs one round trip to fetch a parcel after the digests are sealed. Each liar also gets one turn as a
  silent favourite, for 1.6 s, and in a run of 25 epochs those turns move the median.
- **`earned-glut`** works again each time that its penalty runs out. It met the 3 s limit by only 21 ms here, and by
  144 ms in a later run of 300 epochs.
- **Idle checkers** cost each validator a few receipts of up to 630 ms before it suspected them. Checkers must now
  [earn the job](shared-checks.md), so only liars that first check honestly can do that.

## Tests that were eased, and put back

Five tests had been eased after they failed. Each failure was a real weakness, but for the last.

| test | why it failed | cure |
|---|---|---|
| `Bait` uncapped (seed 622), and `BorrowAll`'s trickle under tight limits (seeds 18, 336, 369) | one key's quota could fill every lane | a submitter gets no more places than are left for the others |
| a sound favourite at 800 ms | the seat passed to the second every other epoch | [proven favourites keep it](favourite.md) |
| `shy` for 8 epochs, and `forge-answers` for 3 | liars that never check were chosen as checkers | [checkers earn the job](shared-checks.md) |
| `pad` at 1.25 s | it counted 950 ms in which no quorum existed | that batch is timed from the end of the blip |

After these cures, at `700513e`, each of these plans ran for 300 epochs with every submission on time. The other plans ran only for
as long as their tests do. `earned-glut` ran just before `69581e5`, and needed over 8 GB.

| plan | median lag | worst lag | receipt p99 |
|---|---|---|---|
| `silent` | 627 ms | 636 ms | 382 ms |
| `worst` | 1,130 ms | 1,890 ms | 387 ms |
| `worst-for-receipts` | 574 ms | 1,585 ms | 381 ms |
| `earned-glut` | 784 ms | 2,856 ms | 356 ms |
| `long-timeouts` | 1,109 ms | 1,614 ms | 341 ms |
| `usurp` | 613 ms | 1,586 ms | 377 ms |
| `shy` | 478 ms | 678 ms | 379 ms |
| `idle-checkers` | 473 ms | 479 ms | 340 ms |
| `turncoat-checkers` | 473 ms | 480 ms | 340 ms |

Over 25 epochs and seven placements of the liars, `worst` now has a median of 1,019 to 1,155 ms. Its lasting lag is no better, since the fetch
after the digests remains. Seeds 4,000 to 15,999 passed just before `69581e5`, and 16,000 to 17,499 at `700513e`.

The rule for places is the "dynamic threshold" of packet switches that share one buffer. We chose it over refusing a genesis whose quota
can fill a lane, since a trickle uses up parcels as well as submissions, and over a fixed reserve, which needs a size. Under the default
limits it binds only in a lane's last 64 places, so it is no defence against thousands of keys.

In `pad` the liars sign nothing, so the batch needs the validator that is cut off until 950 ms after the cutoff. That also meant that nobody
was ever behind, and the padded answers were never needed. The test now plays a second run, in which the victim does have to catch up.

## The plans for 300 epochs

At `6079e41`, each of these plans ran once for 300 epochs, and met every target: a median lag of 1,250 ms, a worst lag of 3,000 and a
receipt p99 of 500. Every submission was on time, and none was refused. `bait` and `borrow-all` cost more to simulate, and we stopped
them unfinished after 37 minutes.

| plan | median lag | worst lag | receipt p99 |
|---|---|---|---|
| `earned-glut` | 963 ms | 2,029 ms | 332 ms |
| `worst` | 1,131 ms | 1,889 ms | 388 ms |
| `mix` | 679 ms | 1,841 ms | 380 ms |
| `long-timeouts` | 1,110 ms | 1,618 ms | 343 ms |
| `glut-for-few` | 961 ms | 1,586 ms | 301 ms |
| `short-timeouts` | 606 ms | 1,586 ms | 376 ms |
| `usurp` | 594 ms | 1,586 ms | 378 ms |
| `worst-for-receipts` | 575 ms | 1,586 ms | 380 ms |
| `stall` | 958 ms | 1,585 ms | 342 ms |
| `early-close` | 589 ms | 1,584 ms | 376 ms |
| `shy` | 478 ms | 678 ms | 378 ms |
| `glut` | 627 ms | 634 ms | 300 ms |
| `smuggle` | 627 ms | 634 ms | 299 ms |
| `forge-endorsements` | 627 ms | 633 ms | 381 ms |
| `silent` | 627 ms | 633 ms | 381 ms |
| `trickle` | 582 ms | 598 ms | 300 ms |
| `forge-answers` | 572 ms | 579 ms | 376 ms |
| `pad` | 572 ms | 579 ms | 337 ms |
| `spin` | 572 ms | 578 ms | 299 ms |
| `withheld-acks` | 507 ms | 514 ms | 379 ms |
| `starve` | 475 ms | 483 ms | 302 ms |
| `swamp` | 473 ms | 482 ms | 302 ms |
| `crowd` | 473 ms | 481 ms | 316 ms |
| `idle-checkers` | 473 ms | 479 ms | 334 ms |
| `turncoat-checkers` | 473 ms | 479 ms | 348 ms |

## Wrong guesses

- **That the review's attacks would work as soon as they were ported.** `bait` did nothing three times: a validator
  refuses submissions that come too early, and the lead lets one lane lay only about 90 parcels a second across the
  world. `starve` failed because its answer must land just after the request, and because liars who never sign leave
  nobody behind. An attack that has never been seen to work tests nothing, which is why each has a planted bug.
- **That a short run shows the lasting lag.** The first search put its liars in the first seats, and won with slow
  favourites that a long run soon unseats. It now scores the later epochs that have an honest favourite.
- **That any busy link halves a message's bandwidth.** A heartbeat then doubled the time of a 2 MB answer, which spoiled
  the liars' timing and hid a planted bug.
