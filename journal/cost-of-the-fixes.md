# What the fixes cost in speed

We compared `30db6329`, before a round of fixes for correctness, with `5d77c36d`, after them. At the rated load and with no faults, we found no cost in receipts, lag or cores
that is larger than the differences between runs. In a wave, the largest validator held about 2 MB more, which is 2%.

[A second comparison](#a-second-comparison-with-8-validators-killed), with the later `dafede3a`, also killed 8 validators at a wave's crest. Every timely vote was counted in every run.
It found no cost either, but the machine's host was busy, so it could have missed one of several percent.

[A third](#a-third-comparison-after-the-last-fixes), with `fa58f836`, had a quieter host. Every timely vote was counted, and receipts were no slower at p50 or p99. The validators took 1 to 2% more cores, and 2% more memory in a wave.

## Method

Each commit was built in its own checkout, on an otherwise idle 32-core machine, a virtual AMD EPYC. The two then took turns, the older first, and each ran both workloads three times. There was no warm-up, and no run was left out.

```sh
cargo build --release --locked -p tidemark -p tidemark-sim
target/release/tidemark bench --epochs 5 --rtt data/world-rtt.csv --json --workload quarry
target/release/tidemark bench --epochs 5 --rtt data/world-rtt.csv --json --workload wave --fleets 0.75 --spread
```

## Figures

Times are in milliseconds. **Counted** is the worst epoch's share of the votes that were sent 3 s or more before the cutoff. Cores are summed over the 25 validators, and MB is the most that any one held.
**Load late** is how far the load ran behind its schedule. [benchmark.md](../docs/benchmark.md) defines them all.

Every run exited with 0, broke no promise and gave every submission a receipt. None set `load_too_late`.

### `quarry`

| commit | run | counted | receipt p50, p99 | worst lag | cores | MB | load late p99, max |
|---|---|---|---|---|---|---|---|
| `30db6329` | 1 | all | 237, 313 | 520 | 6.07 | 110.3 | 2.8, 53 |
| | 2 | all | 238, 314 | 526 | 6.82 | 110.2 | 3.1, 51 |
| | 3 | all | 239, 316 | 543 | 7.08 | 114.1 | 3.3, 39 |
| | median | all | 238, 314 | 526 | 6.82 | 110.3 | 3.1, 51 |
| `5d77c36d` | 1 | all | 238, 314 | 535 | 6.75 | 109.7 | 3.1, 53 |
| | 2 | all | 238, 315 | 539 | 6.75 | 112.9 | 2.9, 41 |
| | 3 | all | 238, 314 | 519 | 6.79 | 111.3 | 2.9, 43 |
| | median | all | 238, 314 | 535 | 6.75 | 111.3 | 2.9, 43 |

Of the votes sent in an epoch's last 500 ms, 99.92, 99.92 and 99.94% were on time before, and 99.89, 99.93 and 99.92% after.

### `wave`, with fleets

| commit | run | counted | receipt p50, p99 | worst lag | cores | MB | load late p99, max |
|---|---|---|---|---|---|---|---|
| `30db6329` | 1 | all | 292, 499 | 500 | 4.23 | 119.0 | 5.9, 46 |
| | 2 | all | 295, 526 | 498 | 4.36 | 118.3 | 6.7, 43 |
| | 3 | all | 299, 628 | 505 | 4.40 | 119.0 | 11.0, 37 |
| | median | all | 295, 526 | 500 | 4.36 | 119.0 | 6.7, 43 |
| `5d77c36d` | 1 | all | 291, 511 | 498 | 4.16 | 120.3 | 6.6, 33 |
| | 2 | all | 296, 485 | 498 | 4.39 | 121.4 | 6.0, 24 |
| | 3 | all | 296, 480 | 503 | 4.43 | 121.5 | 7.0, 41 |
| | median | all | 296, 485 | 498 | 4.39 | 121.4 | 6.6, 33 |

## What they show, and what they don't

Memory in a wave is the only figure here that was worse in every run after the fixes than in any before. We did not look for its cause.

We claim no gain from the wave's lower p99, since the medians differ by 41 ms and the older commit's own runs by 129 ms. The machine's host was shared, and was busiest during the older commit's third run:
our processors waited 43 s in all for it, against 3 to 11 s in the other runs. That run was the slowest, and the only one to miss `quarry`'s aim of 7 cores.

The older commit's cores under `quarry` ranged from 6.07 to 7.08, so a cost of several percent could hide there. In the first pair of runs, when the host was quietest, the newer commit took 11% more. In the other two it took 1% and 4% less.

These runs measure all the fixes together, for a minute at a time. They say nothing of faults, overload, recovery, larger loads or later commits.

## A second comparison, with 8 validators killed

After more fixes, we compared `30db6329` with `dafede3a` by the same method, on the same kind of machine. Two things differed: `quarry` ran for three epochs to save time,
and in `wave` validators 0 to 7 were killed at the second crest, and stayed down.

```sh
cargo build --release --locked -p tidemark -p tidemark-sim
target/release/tidemark bench --epochs 3 --rtt data/world-rtt.csv --json --workload quarry
target/release/tidemark bench --epochs 5 --rtt data/world-rtt.csv --json --workload wave --fleets 0.75 --spread \
  --faulty 8:crashed --faulty-validators 0,1,2,3,4,5,6,7 --at-crest 1
```

Every run exited with 0 and broke no promise. Every submission got a receipt, except in the older commit's second `quarry`, where 18 of 361,156 were refused as `busy`.

Receipt times are those of all clients. **Host wait** is how many seconds in all our processors waited for the shared host, over both workloads of a run.
The two runs marked † set `load_too_late`, so their waits and shares can't be trusted. The medians include them.

### `quarry`, for three epochs

| commit | run | counted | receipt p50, p99, max | worst lag | cores | MB | load late p99, max | host wait |
|---|---|---|---|---|---|---|---|---|
| `30db6329` | 1 | all | 240, 317, 369 | 524 | 6.72 | 106.3 | 3.3, 32 | 148 |
| | 2 † | all | 556, 4,428, 5,815 | 3,704 | 10.32 | 187.3 | 806.2, 1,359 | 573 |
| | 3 | all | 256, 549, 749 | 1,071 | 7.78 | 110.4 | 12.9, 84 | 222 |
| | median | all | 256, 549, 749 | 1,071 | 7.78 | 110.4 | 12.9, 84 | 222 |
| `dafede3a` | 1 | all | 240, 319, 436 | 530 | 7.12 | 106.7 | 3.9, 41 | 70 |
| | 2 | all | 240, 331, 434 | 539 | 7.17 | 107.4 | 4.5, 38 | 37 |
| | 3 | all | 238, 314, 375 | 528 | 6.56 | 108.5 | 2.7, 31 | 3 |
| | median | all | 240, 319, 434 | 530 | 7.12 | 107.4 | 3.9, 38 | 37 |

Of the votes sent in an epoch's last 500 ms, 99.92, 54.61 and 95.90% were on time before, and 99.89, 99.92 and 99.93% after. Of those sent earlier, all were, except in the run marked †, where 99.25% were.

### `wave`, with fleets and 8 killed at a crest

| commit | run | counted | receipt p50, p99, max | worst lag | cores | MB | load late p99, max | host wait |
|---|---|---|---|---|---|---|---|---|
| `30db6329` | 1 † | all | 425, 3,189, 4,399 | 1,045 | 3.75 | 149.8 | 53.9, 199 | 148 |
| | 2 | all | 390, 1,068, 2,027 | 1,039 | 3.56 | 135.3 | 19.2, 62 | 573 |
| | 3 | all | 369, 925, 1,951 | 1,041 | 3.44 | 134.6 | 7.5, 38 | 222 |
| | median | all | 390, 1,068, 2,027 | 1,041 | 3.56 | 135.3 | 19.2, 62 | 222 |
| `dafede3a` | 1 | all | 365, 927, 2,017 | 1,043 | 3.64 | 136.1 | 6.7, 39 | 70 |
| | 2 | all | 364, 1,095, 2,176 | 1,046 | 3.55 | 135.4 | 6.4, 39 | 37 |
| | 3 | all | 359, 951, 2,074 | 1,045 | 3.54 | 135.3 | 5.2, 30 | 3 |
| | median | all | 364, 951, 2,074 | 1,045 | 3.55 | 135.4 | 6.4, 39 | 37 |

### What the second comparison shows

No figure in these tables was worse in every run after the fixes than in any before. That is weak evidence, because the host was busier in each of the older commit's runs than in any of the newer one's.
For the same reason we claim no gain from the lower medians. The older commit's `quarry` grew slower as the host wait rose, and it was not slow in the first comparison.

Each commit missed `quarry`'s aim of 7 cores in two runs of three. Against the older commit's least disturbed run, which took 6.72, the newer took 6% more, 7% more and 2% less.
In the wave it took 3 to 6% more than the older commit's best run. So a cost of several percent in cores is neither shown nor ruled out.

These runs say nothing of validators that return, freeze or lie, nor of overload, rescues, larger loads or later commits.

## A third comparison, after the last fixes

We compared `30db6329` with `fa58f836`, using the second comparison's commands on the same kind of machine.
Every run exited with 0, broke no promise and gave every submission a receipt. Every vote sent 500 ms or more before its cutoff was on time. No run set `load_too_late`, and none was left out.

### `quarry`, after the last fixes

| commit | run | counted | receipt p50, p99, max | worst lag | cores | MB | load late p99, max | host wait |
|---|---|---|---|---|---|---|---|---|
| `30db6329` | 1 | all | 240, 315, 382 | 554 | 7.15 | 105.8 | 3.1, 41 | 21 |
| | 2 | all | 239, 314, 426 | 543 | 7.00 | 109.2 | 3.0, 33 | 7 |
| | 3 | all | 239, 315, 380 | 534 | 6.85 | 107.9 | 3.1, 34 | 14 |
| | median | all | 239, 315, 382 | 543 | 7.00 | 107.9 | 3.1, 34 | 14 |
| `fa58f836` | 1 | all | 239, 314, 460 | 531 | 7.30 | 107.6 | 3.0, 26 | 11 |
| | 2 | all | 238, 315, 397 | 539 | 7.06 | 106.7 | 3.0, 50 | 6 |
| | 3 | all | 238, 314, 440 | 525 | 7.02 | 108.1 | 2.9, 29 | 4 |
| | median | all | 238, 314, 440 | 531 | 7.06 | 107.6 | 3.0, 29 | 6 |

Of the votes sent in an epoch's last 500 ms, 99.85, 99.93 and 99.96% were on time before, and 99.90, 99.85 and 99.90% after.

### `wave`, with fleets and 8 killed at a crest, after the last fixes

| commit | run | counted | receipt p50, p99, max | worst lag | cores | MB | load late p99, max | host wait |
|---|---|---|---|---|---|---|---|---|
| `30db6329` | 1 | all | 369, 1,088, 2,033 | 1,046 | 3.60 | 133.6 | 7.2, 38 | 21 |
| | 2 | all | 366, 969, 2,173 | 1,046 | 3.57 | 134.1 | 6.8, 47 | 7 |
| | 3 | all | 367, 1,022, 2,051 | 1,042 | 3.60 | 133.7 | 8.1, 51 | 14 |
| | median | all | 367, 1,022, 2,051 | 1,046 | 3.60 | 133.7 | 7.2, 47 | 14 |
| `fa58f836` | 1 | all | 365, 1,022, 2,048 | 1,051 | 3.68 | 136.6 | 6.2, 43 | 11 |
| | 2 | all | 366, 949, 1,993 | 1,048 | 3.71 | 135.4 | 6.8, 38 | 6 |
| | 3 | all | 364, 931, 1,884 | 1,052 | 3.65 | 136.3 | 6.3, 50 | 4 |
| | median | all | 365, 949, 1,993 | 1,051 | 3.68 | 136.3 | 6.3, 43 | 6 |

### What the third comparison shows

Three figures, all in the wave, were worse in every run after the fixes than in any before. By their medians, cores rose by 2%, memory by 2.6 MB and the worst lag by 5 ms. We did not look for the causes.

Under `quarry` the newer commit took 2, 1 and 3% more cores than the run before it, though the two ranges overlap. It missed the aim of 7 cores in all three runs. The older commit missed it in two, once by only 0.003.
The slowest receipt's median rose from 382 to 440 ms, and those ranges overlap too.

In each pair the host was a little busier for the older commit. So the host is unlikely to explain the costs, and we claim no gain from the figures that fell.

These are three short runs of each commit, and they leave out the same cases as the second comparison.

## Void epochs, held batches, settled reads and redeeming

We ran `20459948` and `81dae645` in turn, three times each, on one 32-core machine. Each run was four epochs of `quarry` on seed 412, with world round trips. Every run counted every timely vote, and no audit found a violation.

| run | the validators' cores | receipt p99, ms | worst lag, ms | seconds that the machine waited for its host |
|---|---|---|---|---|
| `20459948` | 7.6, 12.4, 11.4 | 315, 415, 368 | 597, 914, 764 | 1, 375, 256 |
| `81dae645` | 14.6, 12.5, 9.9 | 411, 369, 326 | 833, 808, 623 | 314, 365, 14 |

The median of the cores rose by a tenth. But the host was busy, and the load, which hardly changed, rose and fell with the validators: they took 4.00 to 4.03 times its cores before, and 4.15 to 4.16 times after.
So we take the cost to be about 3%.

## Signs of strain and the crowd's new rules, by thread

A comparison of `428e5a6f` with `572f756d` under `quarry` had shown a tenth more cores: 5.64, 6.00 and 5.76 before, and 6.34, 6.72 and 6.19 after.
To see where they went, we ran `428e5a6f` and the later `69e21a6d` in turn, three times each, on one 32-core machine. It waited about a second or less for its host in each run.

```sh
cargo build --release --locked -p tidemark
target/release/tidemark bench --epochs 6 --rtt data/world-rtt.csv --json --workload quarry
```

Every run exited with 0, with no violation or failure. None set `load_too_late`, and none was left out.

| | `428e5a6f` | `69e21a6d` | change of the median |
|---|---|---|---|
| the validators' cores | 5.55, 5.39, 5.38 | 5.47, 5.69, 5.72 | +6% |
| the load's cores | 1.54, 1.49, 1.49 | 1.55, 1.60, 1.62 | +7% |
| receipt p99, ms | 313, 313, 313 | 313, 313, 314 | none |
| slowest receipt, ms | 503, 420, 535 | 523, 514, 453 | +11 ms |
| worst lag, ms | 527, 519, 519 | 522, 523, 526 | +4 ms |
| the whole command, s | 93, 81, 81 | 81, 93, 93 | |

We also read each thread's counters in `/proc`, 24 s apart in the middle of each run. Times are in thousandths of a core, as user + system, and validators' threads are summed over all 25.

| threads | `428e5a6f` | `69e21a6d` | change of the median sum |
|---|---|---|---|
| all of the validators' | 4,292 + 1,002, 4,268 + 1,030, 4,274 + 1,016 | 4,346 + 1,008, 4,423 + 1,064, 4,448 + 1,063 | +193, or 4% |
| `driver` | 2,712 + 375, 2,721 + 380, 2,753 + 369 | 2,778 + 351, 2,800 + 385, 2,827 + 375 | +84, or 3% |
| `api` | 387 + 165, 362 + 179, 355 + 182 | 403 + 178, 409 + 198, 394 + 200 | +53, or 10% |
| the main thread | 1,019 + 432, 992 + 447, 967 + 455 | 984 + 442, 1,018 + 457, 1,031 + 467 | +36, or 3% |
| `worker` | 55 + 0, 54 + 1, 49 + 0 | 49 + 0, 49 + 1, 51 + 1 | -5 |
| the load's `sender` | 522 + 216, 557 + 179, 544 + 188 | 582 + 202, 615 + 194, 578 + 229 | +71, or 10% |

| voluntary context switches a second | `428e5a6f` | `69e21a6d` |
|---|---|---|
| `driver` | 8,916, 8,949, 8,899 | 8,743, 8,632, 8,974 |
| `api` | 4,671, 4,666, 4,681 | 5,929, 5,972, 5,926 |
| the main thread | 10,989, 11,044, 11,039 | 10,610, 10,504, 11,115 |
| the load's `sender` | 4,512, 4,454, 4,467 | 4,428, 4,436, 4,477 |

### What the threads show

The validators cost 4 to 6% more by the medians, and no one kind of thread explains it. The reports' ranges overlap, but those of the 24 s do not.
The runs that lasted 93 s took more cores in both commits, and the newer commit had two of them. Between runs of the same length, it took 1 to 3% more. We did not look into why the lengths differ.

- **`api` goes to sleep 27% more often,** in every run. The likely cause is `Strain::watch_threads`, which is new, and passes through a blocking thread every 100 ms.
  That is 250 polls a second in the mesh, so five switches for each would explain it. We did not try it without. All that `api` gained is 1% of a validator's time, and the poll is how starved threads are noticed, so it stays.
- **`driver` has the largest part,** all in user time, and wakes no more often. We did not find which work that is.
- **The load's `sender` takes a tenth more,** and wakes no more often. It runs the real client, so clients may pay this too. We did not find the cause.

We have no profile by function, because `perf record` ran out of file descriptors when it attached to all the processes. These runs say nothing of faults, waves or crowds.
