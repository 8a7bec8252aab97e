# Figures from before bundles and the waiting room

**Superseded** by [performance.md](../docs/performance.md), wherever that has measured the same thing. Times are in milliseconds. The aims of
that time are in brackets, and figures that missed them are in bold. [`plot.py`](../docs/data/plot.py) draws the plot.

## At the load that it was built for

That load is `quarry`: 10,000 submissions a second, to 25 validators with [worldwide round
trips](../data/world-rtt.csv) between them. In each of these runs, every submission was receipted.

| validators | worst lag | receipt p99 | and |
|---|---|---|---|
| all sound | 550 (600) | 317 (320) | median lag 504; 100% on time; 7.8 cores in all, and 107 MB each |
| 8 crashed | 702 (800) | 389 (400) | 100% on time |
| 8 slow | 687 (800) | 341 (400) | 100.00% on time |
| 8 playing the worst attack that we know | 1,617 (3,000) | 448 (500) | median lag 834 (1,250); 99.996% on time |

The receipt p99 and the share on time are for clients that first ask a sound validator. Those that first ask a crashed
one had a p99 of 694. Those that first ask a liar had 1,280, and 99.8% of theirs were on time.

![Lag by epoch](../docs/images/lag-by-epoch.svg)

Each row, here and in the next section, is one run of 25 epochs at `5244124`, with the default settings and seed 7. The
machine was a 32-core AMD EPYC with AVX-512, which also ran the clients and the delayed links. The run with liars shared
it with a test that used about two cores. No run broke a promise. [`data/runs.csv`](../docs/data/runs.csv) has the runs in full.

### What the later bug fixes cost

The figures above are from before [most of the bugs were fixed](README.md#fixed-bugs). To see what that cost, we ran
`quarry` with 8 crashed at `b358a96` and at `bc8d0cf`, in turn and three times each, on another 32-core AMD EPYC. Each run had 8 epochs.

| | median lag | worst lag | receipt p99 | cores | MB each |
|---|---|---|---|---|---|
| before | 740 to 752 | **1,216 to 1,233** (800) | **417 to 422** (400) | 7.7 to 8.0 | 128 to 131 |
| after | 744 to 751 | **1,221 to 1,230** (800) | **414 to 418** (400) | 7.6 to 7.9 | 129 to 131 |

The fixes made no difference that these runs can show, and every submission was receipted. But both programs did worse than in the
row for 8 crashed above, and we have not looked into why. Clients that first asked a crashed validator had a p99 of about 800.

We then ran `af774ce` and `b6c8181` in turn, two or three times each, for two to four epochs. In most runs of the wave, the load itself ran late.

| | | median lag | worst lag | receipt p99 | on time | deliveries | MB each |
|---|---|---|---|---|---|---|---|
| `quarry`, 8 crashed | before | 744 to 752 | 1,224 | 421 to 430 | 100% | 18 | 125 |
| | after | 750 to 751 | 1,233 | 419 to 430 | 100% | 18 | 126 |
| four fleets in 0.3 s, 2 s before the cutoff | before | 1,052 to 1,207 | 2,165 | 4,124 to 4,641 | 96.4 to 99.3% | 29 to 31 | 179 |
| | after | 2,103 to 2,163 | 2,740 | 3,878 to 4,243 | 99.9% | 46 to 47 | 220 |
| `fanout`, its first two epochs | before | 824 to 879 | 1,751 | 1,038 to 1,594 | 100% | 102 to 113 | 313 |
| | after | 800 to 824 | 1,219 | 888 to 914 | 100% | **41 to 47** (30) | 208 |

So [counting a late wave](bugs/load/gate-refuses-a-late-wave.md) costs a second of lag, and half as many copies again. After one epoch at five times
the rated load, both programs receipted at least 99% of the next epoch, and all of the one after.
That `fanout` still misses its aim is [an open bug](bugs/load/named-crowd-on-slow-validators.md).

Last, we ran `b358a96`, from before the fixes, and `bdb53ab` in turn, three times each. The machine was a 32-core AMD EPYC without AVX-512, with
worldwide round trips and seed 7. Each cell lists the three runs in order. No run broke a promise. During the third run of `bdb53ab`, the machine waited
for its host's processors over three times as long as in any other. That may be why it is the worst, but we have not shown it.

| | | before | after |
|---|---|---|---|
| `quarry`, 8 crashed, 5 epochs | median lag | 741; 754; 754 | 757; 745; 786 |
| | worst lag (800) | **834**; 779; **865** | 771; **897**; **1,079** |
| | receipt p99 (400) | 400; **414**; 397 | 397; 397; **500** |
| | the same, for clients that first ask a crashed validator | 947; 947; 960 | 939; 975; 1,017 |
| | receipted and on time | all | all |
| | cores | 8.1; 8.0; 8.0 | 8.1; 8.5; 9.1 |
| | MB each | 141; 141; 141 | 142; 141; 146 |
| one epoch of `quarry`, then one sent through four validators in 0.3 s, 2 s before the cutoff | the wave's lag | 1,564; 2,496; 1,789 | 2,870; 2,569; 4,131 |
| | the wave's receipt p99 | 5,677; 5,002; 4,173 | 5,320; 4,873; 6,757 |
| | no receipt, of the wave's 120,450 | 1,412; 7; 0 | 0; 0; 229 |
| | on time, over both epochs | 90.5; 97.6; 99.3% | 99.9; 99.8; 97.3% |
| | deliveries, over both epochs | 28; 29; 30 | 32; 33; 32 |
| one epoch at five times the rated load: `quarry --scale 5 --shares 0.2,1,0.2`, 4 epochs | worst lag | 1,564; 2,382; 1,798 | 1,192; 1,831; 2,353 |
| | receipted in that epoch | 78; 60; 76% | 63; 51; 64% |
| | on time in that epoch | 43; 32; 47% | 56; 45; 43% |
| | receipted in the next | 56; 63; 67% | 98; 96; 96% |
| | receipted in the one after | 95; 96; 95% | all |
| | receipt p99 in the one after | 4,717; 1,881; 1,757 | 497; 514; 606 |

- **With 8 crashed,** lag and receipts are about the same, but for that third run. The fixes may cost some processor time: the median rose by 5%.
  Both programs missed the aim for the worst lag in two runs of three, each time in the first epoch.
- **A late wave's batch comes about a second later,** and more of the wave is counted. But the third run left 229 submissions without a receipt, so
  [a wave can still lose votes](bugs/load/late-wave-loses-votes.md). The load itself ran late in the first run of each program, and in that third run.
- **An overload gets fewer receipts while it lasts, and the mesh recovers sooner.** Yet 2 to 4% of the next epoch got none, which is worse than in the
  runs of `b6c8181` above. The load ran late in all six runs, by up to 4.3 s at the p99 before and 1.0 s after, so these figures are rough.

The other workloads have not been timed again.

The later fixes cost nothing that we could measure under attack. We ran `81a23fb` and `8ea24f4` in turn in the same way, with `quarry`, 5 epochs and 8 liars on the plan `worst`.
No run broke a promise.

| | before | after |
|---|---|---|
| median lag | 912; 905; 854 | 894; 846; 853 |
| worst lag | 1,185; 1,237; 1,151 | 1,151; 1,134; 1,137 |
| receipt p99 | 481; 491; 458 | 469; 472; 462 |
| cores | 10.4; 10.2; 8.9 | 10.1; 9.3; 9.5 |

## Peaks and heavier loads

The **last moment** is an epoch's final 500 ms. Its share says how many of the submissions sent then were counted in
that epoch.

| workload | worst lag | receipt p99 | and |
|---|---|---|---|
| `quarry` | 550 (600) | 317 (320) | 99.5% of the last moment (99) |
| `cutoff` | 643 (900) | 392 (600) | 99.2% of the last moment (97) |
| `burst` | 786 (900) | **665** (600) | 99.3% of the last moment (95) |
| `fanout` | **1,708** (900) | **1,376** (600) | **75%** of the last moment (95); 99.98% receipted; 135 deliveries a submission |
| `outcomes` | 574 (700) | **433** (350) | outcome p99 1,320 (3,000); **533 MB** (512) |
| `quarry`, no delays | 88 (100) | 56 (60) | **5.9** cores (4) |
| `quarry --scale 5`, no delays | **1,475** (250) | **22,897** (100) | **16.3** cores (9); 89% receipted |
| `tenfold`, 3 epochs only | **2,162** (1,000) | **25,103** (500) | **14%** on time (99.9); 29% receipted; **31** cores (18) |

- **`fanout` has become worse.** Validators should notice which of them a client sends to, and let only one pass its
  submissions on. That gave 28 deliveries a submission at `eee0d08`. In this run it worked badly, and the copies filled the
  machine at each cutoff. [The cause has since been fixed](bugs/load/fanout-multiplies-copies.md), and our clients now [name the validators that they ask](bugs/load/first-fanout-multiplies-copies.md).
- **`--scale 5` held for 16 epochs, and then collapsed.** Until then it took 15 cores, with a lag of 356 to 481 and a
  p99 of about 230. In the 17th the load fell behind its schedule, for a reason that we have not found. It then ran up
  to 13 s late, as retries filled the machine, and had not fully recovered eight epochs later. Batches kept coming.
- **`tenfold` does not fit on one such machine,** and the load ran seconds late. On separate machines
  [that rate held](#the-highest-rate).
- **`burst`** had a p99 of 868 in its first epoch, and under 600 in all but one of the others.
- **Under `outcomes`,** the busiest validator holds 10,500 connections. Its memory rose from 419 MB through the run, and
  we have not seen where it stops.
- **Cores** go mostly to signatures, and to a beat of parcels and acks every 40 ms that costs the same at any load.
  [journal/cost.md](cost.md) has the profiles. Without AVX-512, `quarry` with no delays took 8.8 cores (9),
  at `fef472e`.

## The highest rate

The aim is 250,000 a second on 25 four-core machines, with 99.9% receipted, a worst lag of 2 s and a receipt p99 of 1 s.
**It is missed. The highest rate that held was 100,000.** These runs, at `01d4994`, had world round trips, no loss, and large
packets allowed. The first four rows are steps of one rising run, two epochs each. The last is a run of four epochs.

| a second | receipted | worst lag | receipt p99 | cores used on the busiest validator's machine |
|---|---|---|---|---|
| 75,000 | all | 996 | 379 | 2.5 |
| 100,000 | all | 1,206 | 568 | 3.1 |
| 125,000 | all, then **97%** | **2,480** | **1,214**, then **11,238** | 3.4, and 3.8 at the cutoff |
| 150,000 | **73%** | **2,114** | **14,876** | |
| 250,000 | **41%** | **3,677** | **22,571** | |

The first limit is the processor of the busiest validator, which takes a quarter of the clients and sends their submissions to
24 peers. At 125,000 it sent 450 Mbit/s. It used 2.3 cores itself, and the kernel and the network's tunnel took 1.1. Then it began
to refuse, and its clients' retries used up the eight cores of the machine that played them. From there on the load itself ran
late, by 1.5 s at the p99 and by up to 9 s at 250,000. So the last rows show that the aim is missed, but overstate the waits.

## On the real internet

Each of 25 validators had a two-core virtual machine, with world round trips, 10 ms of jitter and 1,500-byte packets. Clients had
machines of their own, in the same regions. Validators ran as an ordinary user, with only CUBIC and Reno, and the usual 208 kB limit
on socket buffers. Traffic went through tunnels that used the machines' cores, and the machines' speeds differ by up to two times.

Each row is one run of 15 epochs of `quarry` at `46af45f`, unless it says otherwise. No run broke a promise, and in every row but the
last every submission was receipted. Aims are in brackets, and figures that miss them are in bold.

| condition | worst lag | receipt p99 | and | verdict |
|---|---|---|---|---|
| 0.5% loss | 697 (1,000) | 353 (600) | 100% on time (99.9); 24.2 deliveries (27) | met |
| the same, with BBR | 686 | 352 | 100% on time; 24.2 deliveries | met |
| 0.5% loss, and 8 drawn at random killed at the first cutoff | 1,187 (1,500) | 739 (1,000) | 99.999% on time (99.9) | met |
| 2% loss | 802 (2,000) | 422 (1,500) | 24.2 deliveries (30) | met |
| links of 50 Mbit/s | **2,224** (1,000) | **999** (600) | 25.4 deliveries (27) | missed |
| syncs of about 165 ms at the 8 busiest, at `01d4994`; the aims are for 135 | **1,119** (1,000) | **1,208** (1,000) | 26.9 deliveries (30) | missed |
| the 8 busiest frozen at the first cutoff | 1,266 (1,500) | 422 | their clients waited up to **2,187** (2,000) | missed |
| 2.9 s more on all that a validator sends, for 25 epochs of 31 | 26,984 at first, then level at 18,100 to 19,000 (20,000) | about 10,000 | from the eighth slow epoch, all receipted (99%) and 25.0 deliveries (30); normal 22 s after its end (24) | met |

- **With 8 killed or frozen,** the p99 and the share on time are for clients that first ask a sound validator. The others had a p99 of
  1.6 s, and 99.8% were on time.
- **At 50 Mbit/s** the busiest validator's link is the limit. That validator needs 41 Mbit/s on average, so the rush before a cutoff has
  to queue: up to 5.6 MB waited there, and it lost 2.6% of its packets. The median lag was 772, but six epochs took over a second.
- **With slow syncs** the 8 busiest refused 38,000 submissions as `busy`, and their clients had to ask again elsewhere. Only the first
  epoch's lag was over a second. We could not hold the disks at 135 ms: syncs took that long for two epochs, up to 400 ms in the next
  two, and then 165. In the first two epochs the p99 was 1,059 and 821, and in the last ten about 1,140.
- **A frozen validator** keeps its connections open, so a client learns of it only by waiting 700 ms, and the next one that it tries may be
  frozen too. From the fourth epoch on, the p99 of all clients was 630.
- **When every link becomes 2.9 s slower,** the mesh needs three epochs to adapt. They had 20%, 12% and 61% receipted, and the fourth 98%.
- **BBR** matters only to the clients' connections. Validators speak QUIC to each other, with their own congestion control.

### Overload

Here each validator was held to 0.4 of a core, so that it and not its tunnel was the bottleneck. That mesh receipted everything at
15,000 a second, and at 17,500 it did so after two epochs of refusals. We take 17,500 as what it can carry, which makes 208,000 on-time
receipts an epoch. Each run had two epochs at 0.7 times that rate, then 15 of overload, then three at 0.7 times again.

| offered | on-time receipts in each epoch, as a share of 208,000 (85%) | worst lag (3,000) | after the load falls: receipt p99, and share receipted in the first epoch |
|---|---|---|---|
| 1.5 times | 89 to 132% | **3,653** once; otherwise 2,997 | 798, 1,201, 1,161; 99.7% |
| 3 times | **66%** in the first, then 92 to 118% | **4,950** as it began, and **4,134** once; otherwise 2,846 | 845, 1,419, 1,330; 99.1% |
| 5 times | **22 to 68%** in the first six, then 101 to 114% | **3,194 to 3,654** in four early epochs; otherwise 2,899 | 832, 1,776, 1,442; 98.3% |

The mesh does not collapse, and it recovers within an epoch: its p99 was 900 to 1,800 in the first epoch of each run, too. Shares pass 100%
because the clients of a jammed mesh choose validators at random, which spreads them more evenly. But two aims are missed.

- **A flood takes from one to six epochs to bring under control.** The first tries back up in the validators' sockets, and clients that
  hear nothing ask others too. At 5 times, answering clients then took 40% of the validators' time, against 26% once it had settled
  and 10% without overload. In those epochs the load itself ran up to 1.4 s late at the p99, and 450,000 submissions got no answer at all.
  In the other two runs, every submission without a receipt was refused as `busy`. We did not measure how soon.
- **Lag passes 3 s now and then.** Every validator was at its limit, and the agreement shares that 0.4 of a core with everything
  else. It took up to 3.4 s, against 0.3 s on a whole machine.

[journal/gate.md](gate.md) has the cures that we tried.

### An outage

The mesh was split in halves for 60 s, and then healed in the middle of an epoch. The aim is a normal receipt p99 within one epoch.

| mesh | p99 before | batches and receipts resumed after | p99 in the next three whole epochs | receipted in them | verdict |
|---|---|---|---|---|---|
| two cores each, `quarry`, at `01d4994` | 324 | 3.4 s | 376, 319, 319 | all | met |
| 0.4 of a core each, at 86% of what it can carry | 1,087 | 5.9 s | **9,640**, 1,030, 1,751 | **68%**, 99.8%, 99.3% | missed by an epoch |

The second mesh had too little to spare for the retries that had built up, on top of five overdue batches. Every validator was at
its limit, and they gave 246,000 refusals in that epoch.

## Against older versions

`fef472e` and an older commit were run in turn, three times each, on a 32-core EPYC without AVX-512. Each run had two or
three epochs of `quarry`. The host was starved during the last one.

| | commit | worst lag | receipt p99 | validators' cores |
|---|---|---|---|---|
| no delays | `4fea194`, before QUIC and shared checks | 344, 271, 288 | 156, 138, 132 | 14.8, 14.7, 14.5 |
| | `fef472e` | 206, 188, 195 | 120, 128, 121 | 8.9, 8.8, 8.8 |
| worldwide | `4fea194` | 706, 643, 645 | 336, 324, 323 | 16.7, 16.3, 16.2 |
| | `fef472e` | 534, 543, 530 | 382, 392, 379 | 11.1, 11.0, 11.1 |
| worldwide, 8 crashed | `2faa0db`, the [baseline](baseline.md) | 2,047, 1,981, 1,973 | 381, 383, 388 | 17.5, 17.6, 17.4 |
| | `fef472e` | 760, 777, 1,007 | 434, 444, 694 | 9.0, 9.1, 12.2 |

Lag and cores fell. On that machine, worldwide receipts became about 60 ms slower at the p99.

## Sizing a validator

This is what one of 25 validators used. The busiest takes about a quarter of the clients.

| | `quarry`: 10,000 a second | 100,000 a second |
|---|---|---|
| cores | 0.3 on average, or 0.45 without AVX-512 | 3.1 on the busiest one's machine |
| memory | 107 MB; 232 among liars; 533 with 10,500 clients connected | about 1 GB |
| uplink, the busiest | 41 Mbit/s on average, and much more just before a cutoff | about 400 Mbit/s |
| disk | 0.55 MB an epoch, or 1.5 TB a year, unless it [keeps less](../docs/operators.md#keeping-less) | not measured |
| **provide** | 2 cores, 2 GB, 200 Mbit/s | 4 cores with AVX-512, 4 GB, 1 Gbit/s |

Every receipt waits for a sync, so use a solid-state disk.
