# The baseline

`2faa0dbb84c5`, tagged `baseline`, is the first version that did the job. It chooses the common subset by
"vote on each", and nothing in it was tuned. [docs/performance.md](../docs/performance.md) compares later
versions with it.

Each figure is from one run of `tidemark bench`, seed 1, with 25 validators on an otherwise idle 32-core AMD
EPYC virtual machine. Machines of that kind have no AVX-512 (Zen 3), which makes signature checks several
times dearer. Times are in milliseconds. "World" is `--rtt data/world-rtt.csv`.

## Quarry, 25 epochs

Every run receipted all 3,017,913 submissions and broke no promise.

| | lag p50 / max | receipt p50 / p99 / max | on time | last moment | deliveries | cores | RSS, MB |
|---|---|---|---|---|---|---|---|
| no delays | 343 / 691 | 37 / 180 / 590 | 100% | 97.5% | 24.08 | 20.0 | 188 |
| world | 996 / 1,065 | 214 / 331 / 476 | 100% | 97.6% | 24.00 | 20.8 | 180 |
| no delays, 8 crashed | 233 / 272 | 37 / 89 / 179 | 100% | 99.1% | 16.31 | 11.9 | 159 |
| world, 8 crashed | 1,933 / 1,978 | 291 / 376 / 443 | 100% | 98.8% | 16.37 | 14.5 | 179 |

In the last row, clients of the crashed validators waited 459 / 773 / 1,715, and 71.0% of their last-moment
submissions counted on time. A data folder grew by about 0.55 MB an epoch, on top of 52 MB of journal. The
busiest validator sent under 8 MB/s.

## The rest, 6 epochs with world round trips

All four collapsed.

| | receipted | lag by epoch, in seconds | receipt p50 / p99 | on time | deliveries | RSS, MB |
|---|---|---|---|---|---|---|
| `burst` | 477,651 of 723,334 | 1.7, 5.1, 1.0, 9.0, 14.2, 5.9 | 6,356 / 25,972 | 51.5% | 463 | 1,377 |
| `fanout` | 300,097 of 722,400 | 5.4, 5.7, 2.4, 2.5, 2.2, 1.8 | 15,178 / 27,654 | 16.9% | 90 | 421 |
| `quarry`, 8 slow | 230,294 | 3.5, 9.3, 13.6, 30.7, 70.0 | | | | |
| `tenfold` | 4,265 | 11.1, 7.7, 1.0, 4.9, 5.0, 14.1 | | | | |

The first two used the whole machine, and broke no promise. The other two were stopped unfinished, after 150
and 200 s, so they have only their progress lines and were not audited.

## What it told us

- **Absent validators cost a second in every epoch.** That is "vote on each"; see
  [common-subset.md](common-subset.md).
- **Overload fed itself.** A submission needs 24 deliveries, and `burst` made 463. See [lanes.md](lanes.md).
- **A wrong guess:** we took 20 cores for the price of the design. A later profile on such a machine put two
  thirds of the validators' time in the signature library's portable arithmetic, which it uses when AVX-512
  is missing.
