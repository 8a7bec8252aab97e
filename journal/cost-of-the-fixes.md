# What the fixes cost in speed

We compared `30db6329`, before a round of fixes for correctness, with `5d77c36d`, after them. At the rated load and with no faults, we found no cost in receipts, lag or cores
that is larger than the differences between runs. In a wave, the largest validator held about 2 MB more, which is 2%.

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
