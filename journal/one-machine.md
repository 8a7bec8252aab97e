# One machine, against earlier versions

What has been gained since [the baseline](baseline.md) and since `81a23fb`, and what has it cost?

Two commits took turns on one 32-core AMD EPYC virtual machine without AVX-512, three times each, the older first. Each ran its own release build of
`tidemark bench --epochs 5 --rtt data/world-rtt.csv`, so the clients differ as well as the validators. Each section had a fresh machine, whose host had other tenants.
Times are in milliseconds. No run broke a promise, and none is left out.

## `quarry` against the baseline

Every submission got a receipt, and all that were sent 500 ms before the cutoff were on time.

| commit | receipt p50 | receipt p99 | worst lag | validators' cores | MB | last moment, % |
|---|---|---|---|---|---|---|
| `2faa0db` | 226, 230, 236 | 358, 369, 384 | 1,143, 1,180, 1,187 | 21.2, 20.9, 20.9 | 121, 122, 126 | 95.8, 94.8, 90.9 |
| `b1b7e8de` | 238, 238, 238 | 314, 314, 314 | 536, 573, 532 | 6.7, 6.7, 6.9 | 108, 109, 109 | 99.95, 99.96, 99.95 |

## Against `81a23fb`

This host was busy. In the three turns of `81a23fb`, the machine's processors waited for the host's for 884, 318 and 109 s in all. In those of `614131c7` they waited 116, 39 and 28 s.
So the first run overstates the gain. Every submission got a receipt.

| `quarry` | receipt p50 | receipt p99 | worst lag | validators' cores | MB | last moment, % |
|---|---|---|---|---|---|---|
| `81a23fb` | 239, 222, 217 | 528, 351, 342 | 843, 706, 699 | 12.7, 11.9, 11.6 | 113, 112, 113 | 97.8, 98.9, 99.0 |
| `614131c7` | 244, 241, 240 | 323, 318, 316 | 646, 594, 559 | 7.6, 7.5, 7.4 | 110, 111, 109 | 99.9, 99.9, 99.8 |

**On this host the aim of 7 cores was missed.** The median receipt is about 20 ms slower than it was, since [a quiet lane skips every second beat](beat.md).

| with 8 crashed | p99, clients of the living | p99, clients of the crashed | worst epoch's p99, all clients | worst lag | validators' cores |
|---|---|---|---|---|---|
| `81a23fb` | 482, 434, 433 | 978, 954, 966 | 1,525, 1,362, 1,343 | 1,407, 1,267, 1,238 | 9.5, 9.1, 8.9 |
| `614131c7` | 395, 393, 393 | 994, 942, 972 | 1,376, 1,349, 1,346 | 1,217, 1,231, 1,256 | 6.1, 6.1, 6.2 |

Over all clients, the p99 at `614131c7` was 789, 781 and 780. `81a23fb` does not report that figure. **Clients of crashed validators wait as long as they did.**

## The runs at `28c2648f`, by epoch

These are the runs of [performance.md](../docs/performance.md#on-one-machine). A run's p99 hides its worst epoch, which is usually the first.

| workload | receipt p99 in each epoch | asks | deliveries |
|---|---|---|---|
| `quarry` | 315, 313, 313, 313, 314 | 1.00 | 24.0 |
| with 8 crashed | 1,358, 876, 669, 655, 648 | 1.25 | 17.6 |
| `wave` | 396, 322, 318, 320, 327 | 1.00 | 24.0 |
| with fleets | 561, 416, 411, 413, 407 | 1.00 | 24.0 |
| with fleets and the worst liars | 1,786, 601, 573, 571, 928 | 1.30 | 38.9 |
| `quarry --scale 5`, fleets, no delays | 309, 367, 263, 196, 213 | 1.00 | 24.0 |
| `fanout` | 554, 633, 651, 498, 631 | 9.00 | 26.1 |
| unnamed | 656, 724, 592, 599, 619 | 9.00 | 34.4 |
| `cutoff` | 361, 350, 341, 343, 344 | 1.00 | 24.0 |
| `burst` | 323, 318, 316, 317, 317 | 1.00 | 24.0 |
| `--stretch-ms 2900` | 13,675, 12,305, 11,371, 9,242, 6,673 | 6.68 | 30.3 |
| 14,000 connections | 426, 297, 297, 297, 247 | 1.00 | 24.0 |

- **On stretched links the worst epoch counted only 4.7%,** and 104,774 submissions ended as `busy`. [An earlier run](crowds.md#slow-links) had 44%. The load ran late in both. We have not found why this one is worse.
- The unnamed crowd made 34.4 deliveries, where [an earlier run](crowds.md) made 28.4.
- For the 14,000 we saved `wave --scale 0.35` as a trace, set every row's `validator` to 0, and set `await_outcomes`. Validator 0 was pinned to four cores with `taskset` just after it started.
  So it may have sized its threads for 32, and other processes could use those cores too.

`tests/overload.py` ran with its defaults. About 1% of each epoch is sent too late on purpose.

| load | on time in each epoch | receipt p99 | lag |
|---|---|---|---|
| rising by a quarter, from 40,200 to 241,292 | 40,110, 50,060, 58,683, 47,558, 53,580, 52,743, 52,424, 47,102, 47,286 | 233 to 12,078 | 342 to 1,415 |
| about 118,000 | 53,834, 53,050, 54,373 | 5,179, 11,332, 7,061 | 1,124, 1,234, 859 |
| then about 29,700 | 29,294, 29,319, 29,346 | 937, 228, 139 | 347, 170, 138 |
| about 295,000 | 45,447, 40,971, 49,782 | 7,273, 13,840, 8,036 | 1,980, 1,272, 1,066 |
| then about 29,800 | 29,286, 29,391, 29,433 | 2,078, 163, 131 | 301, 188, 155 |

So the epoch after an overload counts as many votes as usual, but its receipts are still slow.

## `3da8b220`, in turn with `20459948`

These are three runs of each, of 3 epochs with `--seed 914`, on a 32-core AMD EPYC without AVX-512. Every timely vote counted, and no audit found a broken promise.

| workload | commit | cores | receipt p99 | worst lag | MB |
|---|---|---|---|---|---|
| `quarry` | `20459948` | 6.97, 6.54, 7.27 | 314, 313, 318 | 527, 523, 548 | 108, 104, 109 |
| | `3da8b220` | 5.53, 5.40, 6.02 | 314, 313, 314 | 533, 530, 535 | 92, 95, 94 |
| `wave --scale 3`, with fleets | `20459948` | 9.91, 9.74, 9.66 | 4,765, 4,393, 4,282 | 525, 531, 524 | 257, 254, 257 |
| | `3da8b220` | 7.74, 7.57, 9.26 | 2,415, 2,778, 4,531 | 534, 533, 597 | 193, 193, 197 |

So a vote costs about 0.8 of what it did, where the aim was half. In the new commit's third run the machine waited 41 s for its host's processors, against 2 to 10 s in the others.
The slowest single receipt of `quarry` got worse: 442, 463 and 454 ms, against 361, 362 and 424.

The first version was timed in the same way, on another such machine, with 2 epochs of `quarry`:

| commit | cores | receipt p50 | receipt p99 | worst lag | last moment's votes counted |
|---|---|---|---|---|---|
| `2faa0dbb` | 21.2, 20.7, 21.0 | 221, 232, 223 | 344, 351, 346 | 1,054, 1,142, 1,118 | 94.8%, 93.6%, 96.4% |
| `3da8b220` | 5.88, 6.17, 6.03 | 241, 242, 242 | 313, 314, 314 | 512, 522, 528 | 99.83%, 99.98%, 99.99% |
