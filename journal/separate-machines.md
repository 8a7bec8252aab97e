# Separate machines

[A later trial](field.md) supersedes these figures.

## The problem

On one machine, validators share a clock, a disk and a kernel, and a killed process keeps its page
cache. So such runs cannot show what a real link costs, or whether a write was really synced.

## The set-up

Each validator had a virtual machine of its own (AMD EPYC with AVX-512), as did the anchor log. The
machines were in eight regions with the round trips of [`data/world-rtt.csv`](../data/world-rtt.csv).
Each region had one more machine for its clients:

```sh
tidemark layout net --hosts HOST,... --anchor HOST
tidemark load --mesh net/mesh.json --workload quarry --first-epoch E --shard I/8 --by-validator
tidemark audit record --mesh net/mesh.json
```

Four things differ from a real deployment:

- Traffic goes through user-space tunnels. With the kernel they took about 0.3 cores of each machine at
  `quarry`, and 1.1 of the busiest at `tenfold`. Packets may be 60,000 bytes, and none is lost at random.
- A sync takes about 0.4 ms.
- Processors vary between machines and from hour to hour, so cores compare only roughly between runs.
- Clocks drifted by up to 140 ms from the reader's. That shifts lag by as much, and a client whose clock
  is behind misses cutoffs: the same settings gave a last-moment share of about 92% before we set the clocks,
  and 99.4% after. Runs marked \* had them set a few minutes before.

## With no fault

Times are in ms. In every run here all submissions were receipted, and the audit found nothing.

| workload | machines | epochs | commit | lag p50, max | receipt p50, p99, max | last moment | cores | RSS, MB | busiest sends, Mbit/s |
|---|---|---|---|---|---|---|---|---|---|
| `quarry` | 25 × 2 cores | 25 | `622f395` | 540, 591 | 194, 299, 1,250 | 99.0% | 5.2 | 176 | 59 |
| `burst` | 25 × 2 | 4 | `69d9aee` | 537, 545 | 217, 546, 1,030 | 90.0% | 6.1 | 120 | 59 |
| `fanout` | 25 × 2 | 4 | `69d9aee` | 735, 1,054 | 291, 995, 1,669 | 71.2% | 12.7 | 532 | 60 |
| `tenfold` | 25 × 4 | 25 | `622f395` | 989, 1,320 | 217, 539, 1,606 | 90.9% | 17.9 | 1,041 | 580 |
| `tenfold` * | 25 × 4 | 25 | `e04b5e1` | 911, 1,223 | 220, 573, 1,794 | 95.3% | 21.9 | 1,070 | 580 |
| `quarry` | 100 × 2 | 25 | `2df5983` | 654, 728 | 206, 314, 1,221 | 90.1% | 29.9 | 183 | 184 |

The 25-machine `quarry` run had 10,440 client connections. One of the 100 validators started seven
epochs late. Agreement takes about 380 ms at both `quarry` and `tenfold`. From there to the signature
took about 40 ms at `quarry`, and at `tenfold` 250 to 760 ms, depending on the validator and the run.

Lag is read in the anchor log's region. Readers elsewhere had a batch up to 0.9 s later in their first
epoch, and up to 0.5 s later by their fourth.

## The highest rate

`tenfold` with `--scale`, on 4-core machines, for 4 epochs.

| a second | commit | receipted | worst lag | receipt p99 | cores | RSS, MB |
|---|---|---|---|---|---|---|
| 30,000 | `69d9aee` | all | 605 | 306 | 11.7 | 239 |
| 125,000 | `69d9aee` | all | 1,437 | 1,102 | 27.2 | 1,016 |
| 150,000 | `e04b5e1` | all | 2,777 | 7,925 | 38.1 | 1,624 |
| 200,000 | `e04b5e1` | 12% | 61,334 | 14,370 | 48.6 | 4,000 |

The first limit is the busiest validator's machine, which at 125,000 used 3.4 of its 4 cores and sent
708 Mbit/s. Our first tries at the last two rates measured only our own load, which fell seconds behind
in the busiest region (87% and 78% receipted). The rows are from after it was given more threads, when
it still ran 0.5 s and 2 s late at the p99.

**At 200,000 the mesh collapsed rather than shedding the excess.** Clients that waited sent again
elsewhere, deliveries rose from 24 a submission to over 60, and no batch appeared until 25 s after the load
had ended. Then it caught up by itself, and every receipt was honoured. Validators did refuse as `busy`,
but only once hundreds of thousands of submissions were waiting at the busiest. [overload.md](overload.md) has the cure.

At `01d4994`, with QUIC between validators, the highest rate that held was again 100,000, and 125,000 no longer did. At 250,000, 41% were
receipted and batches kept coming, with a worst lag of 3,677. [figures-with-the-gate.md](figures-with-the-gate.md#the-highest-rate) has those runs.

## Lossy links and overload, then and now

[figures-with-the-gate.md](figures-with-the-gate.md#on-the-real-internet) describes these machines, and has the latest figures in full.
Each figure here is from one run. The earlier runs were on other machines, so small differences mean little.

| condition | worst lag, receipt p99 at `998e38b` or `1886f72` | at `46af45f` or `01d4994` |
|---|---|---|
| 0.5% loss | 616, 343 | 697, 353 |
| 0.5% loss, and 8 killed | 1,395, 724 | 1,187, 739 |
| 2% loss | 719, 411 | 802, 422 |
| links of 50 Mbit/s | 760, 598 | 2,224, 999 |
| slow syncs at the 8 busiest | 839, 1,091, with syncs of 150 ms | 1,119, 1,208, with syncs of 165 ms |
| the 8 busiest frozen: worst lag, longest wait | 1,167, 1,959 | 1,266, 2,187 |
| 2.9 s more: the first slow epoch with 99% receipted | the ninth | the fifth |
| after a 60 s split | p99 520 to 910 for six epochs | p99 376 in the first whole epoch |

| overload | on-time receipts at `1886f72`, as a share of the capacity; worst lag | at `46af45f` |
|---|---|---|
| capacity, with 0.4 of a core each | 35,000 a second | 17,500 |
| 1.5 times | 65 to 83% for three epochs, then 102 to 121%; 4,421 | 89 to 132%; 3,653 |
| 3 times | 22 to 81% for five epochs, then 104 to 115%; 7,120 | 66% for one epoch, then 92 to 118%; 4,950 |
| 5 times | 9 to 63% for eight epochs, then 69 to 90%; 10,124 | 22 to 68% for six epochs, then 101 to 114%; 3,654 |

- **Narrow links became worse** when we removed the gate's hold before each cutoff. [gate.md](gate.md) says why it had to go.
- **The capacity halved, and we do not know how much of that is the code.** Machines differ by up to two times, and we did not run
  the two commits side by side. The limit was enforced over periods of 10 ms. An average validator used 0.36 of a core under plain
  `quarry`, and 1.15 at ten times the load, so most of 0.4 goes on costs that do not depend on the load.
- **A held mesh is slow at its first loaded cutoff:** 1.9 to 3.0 s in every run. Twice that was enough to jam it for about 4 s, at only
  0.7 times its capacity. We did not find out why.
- **It matters which 8 are down, and whose turn it is.** At `d8094ff`, short runs had a worst lag of 1,735 with 8 killed. With 8 frozen
  they had 1,901, and a longest wait of 3,275. There the agreement had to give up on a validator that had just vanished. In one run
  at `1886f72` the 8 busiest never started: the receipt p99 was 1,424, and 99.85% were on time. In the latest run, the killed were
  2, 3, 4, 8, 14, 15, 18 and 19.
- **Slow syncs are hard to stage.** We slowed the disks by capping their operations a second. But once the write-ahead log reuses
  its files, a sync takes about 3 operations and not 8. So our first run had syncs of 135 ms for two epochs and of 55 ms after that,
  with a worst lag of 1,143 and a p99 of 695. The second run tightened the cap after two epochs, and is the one that we quote.

## 40,000 connections

Under `outcomes`, each submitter has its own connection and waits for its verified outcomes. One run of 8 epochs, at `01d4994`, had
25 four-core machines, world round trips and large packets allowed. Everything was receipted, and no outcome was missed.

| worst lag (aim) | receipt p99 | outcome p50, p99, max | largest RSS, read every 2 s | cores |
|---|---|---|---|---|
| 631 (700) | **513** (350) | 699, 2,413 (3,000), 4,391 | 469 MB (512) | 11.4 |

We did not find why receipts miss their aim. No validator refused anything, and the busiest one's machine used at most 1.9 cores
over any 2 s. An earlier try, with two-core validators and 1,500-byte packets, gave no result. The busiest validator's machine
and its clients' machine were both nearly full, and the process that played its 10,000 clients ran out of its 20,000 sockets in
the second epoch.

## Losing the eight busiest

Under `quarry` with 10,440 connections, validators 0 to 7 were killed 100 ms before a cutoff and started
30 s later. Then they were frozen at the same point, for as long. Everything was receipted.

| commit | their clients' worst wait: killed | frozen | other clients' p99 | worst lag |
|---|---|---|---|---|
| `622f395` | 1,904 | 2,391 | 444 | 1,284 |
| `e04b5e1` * | 1,854 | 2,329 | 436 | 1,186 |

A kill meets the aim of 2 s, narrowly. A freeze misses it, though its p99 was 1.7 s: a client learns of
silence only by waiting, may then pick other silent validators, and must open a connection across the
world to each. Failing over left about 3,200 connections at each validator, and RSS at 355 MB.

## Partitions and power loss

A power loss here drops unsynced writes and closes no connection. All runs had 25 validators, and the first two had a machine for each.

| run | commit | epochs | faults | violations | slowest resume |
|---|---|---|---|---|---|
| scripted, `quarry` | `81cc273` | 46 | 4 partitions (8 from 17, 12 from 13 for 58 s, and two one-way); power lost by single machines, by 8, and 6 times by all 26 at once: twice at a cutoff, once while restarting | 0 | 3,189 ms |
| random, `quarry` | `69d9aee` | 122 | 44: power lost by one machine 12 times and by all 26 at once 9 times, 12 pauses, and 11 partitions, 6 of them leaving no quorum | 0 | 4,072 ms |
| scripted, `quarry`, in three regions | `76b3c25` | 45 | 2 partitions; power lost by 8, by 9, and 8 times by all 25 and the anchor log, twice within a second of restarting | 0 | 2,588 ms |
| `bench --chaos --scale 0.5`, one 8-core machine | `69d9aee` | 155 | 36 episodes of kills, pauses, partitions and lost disks | 0 | 15,399 ms |
| the same with `--scale 0.25 --seed 2` | `69d9aee` | 155 | 35 episodes | 0 | 6,313 ms |

The scripted run broke no promise, but showed that clients blamed live validators for dead connections
([early.md](bugs/early.md)). The later scripted run also had a machine for each.

## An hour of random faults

`tidemark bench --workload quarry --epochs 300 --chaos`, each on one eight-core machine that also ran the clients: 50 to 60
episodes of kills, pauses, partitions and lost disks, the anchor log's too. No run broke a promise.

| commit | seed | round trips | receipted | on time | median lag, ms | slowest resume, ms | RSS, MB |
|---|---|---|---|---|---|---|---|
| `dc7803e` | 11 | none | 90.9% | 88.0% | 671 | 2,803 | 342 |
| `dc7803e` | 12 | world | 89.6% | 79.4% | 1,177 | 36,726 | 378 |
| `76b3c25` | 21 | none | 94.4% | 92.3% | 553 | 24,583 | 319 |
| `76b3c25` | 12 | world | 91.3% | 86.0% | 1,083 | 35,149 | 411 |
| `1bac269` | 21 | none | 93.6% | 90.9% | 1,001 | 26,024 | 346 |
| `1bac269` | 12 | world | 89.1% | 78.5% | 1,202 | 35,862 | 340 |
| `1bac269` | 12 | world | 86.9% | 73.8% | 1,219 | 35,898 | 379 |

Most of the rest was refused while there was no quorum. The resumes over 24 s count time in which the anchor log was still
down: 32 s with seed 12, and 21 s with seed 21. Four more runs were stopped early, two of them to study
[retries after an outage](overload.md#4-retries-after-an-outage), and were not audited.

## 300 epochs

`tidemark bench --workload quarry --epochs 300` on one 8-core machine, at `622f395`: all 36,230,013
submissions were receipted with no violation, on 3.9 cores. Lag was 323 at the median and 639 at worst.
Lasting disk was 0.52 MB an epoch.

| epochs | 1–50 | 51–100 | 101–150 | 151–200 | 201–250 | 251–300 |
|---|---|---|---|---|---|---|
| largest RSS in MB: mean | 170 | 196 | 205 | 206 | 217 | 211 |
| peak | 195 | 207 | 222 | 221 | 236 | 224 |
