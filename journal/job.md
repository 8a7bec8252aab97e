# The job, and its targets

Snapshotters wait for a receipt and then an outcome, and consumers wait for the anchored batch. Nothing else that we do is visible to either. Real snapshotters connect for themselves, and operators pay for each byte.

## The present target

The target is **400,000 lone clients,** each with three votes an epoch, TLS connections of its own, and a verified outcome. Each of 25 validators has four cores, 4 GB and 200 Mbit/s, on world round trips with 0.5% loss. The 8 busiest fail at a crest.

The **main number** is the largest crowd whose worst epoch counts 99.9%, and then its receipt p99. **It is 300,000,** so the target is missed.

| build | the largest crowd that held with 8 frozen | what filled first above it |
|---|---|---|
| with whole proofs as outcomes, and six rules in the client | 50,000 | uplinks, then connections and processors |
| `dd59f546` and `9fa50db7`: statements, one queue, one rule | 200,000 and 150,000, on different machines | processors, in a storm of handshakes that did not end |
| `3da8b220`: a client that waits for its own validator, small handshakes, two gateways | 300,000 on four seeds, and 350,000 on two of three | processors, with the handshakes of the epoch of the failure |

The machines differed between rows, and the first two froze validators 0 to 7. [crowd-benchmark.md](crowd-benchmark.md) has each trial, and [where-the-time-goes.md](where-the-time-goes.md) the hardware's limits and what stands in the way.
[performance.md](../docs/performance.md) has today's figures, with a validator's monthly traffic and disk.

## The first target: lag

At first the main number was the lag from an epoch's cutoff to its anchored batch, in the slowest epochs, with 8 of 25 validators faulty. An average would hide just the epochs that people remember.
The mesh met those aims, and then counted a tenfold wave from fleets.

Lag is easy to buy dishonestly, so it has guards:

| a way to cheat | the guard |
|---|---|
| close the epoch early | the share of submissions from the last 500 ms that count on time |
| fill parcels for longer | the p99 wait for a receipt |
| let a slow reply slow the load | the load is open-loop, and waits count from the scheduled time |
| drop what is awkward | every run ends in an audit of every receipt |

### What is possible

On `data/world-rtt.csv`, with no CPU or disk time, a receipt needs one round trip to a quorum: 259 ms for the
worst-placed validator, and about 328 with 8 down. Lag needs about five all-to-all steps: 491 ms, and about
766 with 8 down. The closest real system that we know, Powerloom's validator mesh, reported a median of 89
to 97 s, of which 75 s were configured windows, and 2.26% of epochs missed. Its network closed in 2026.

We first aimed for a worst lag of 1.25 s with all up and 2 s with 8 faulty, receipts in 350 and 500 ms, and then
for 5 cores across the mesh. [docs/performance.md](../docs/performance.md) has what we reached.

### A wrong guess

We took those five steps for a floor that a real protocol would miss by two or three. It takes exactly five,
and two of them pass through one well-placed validator, which is quicker than all-to-all. See
[common-subset.md](common-subset.md).

## The cost of a vote

We also want a vote to take half the processor time that it did at `20459948`. [vote-cost.md](vote-cost.md) has the latest runs. These came before them:

| `quarry`, 25 validators, three runs each in turn | cores of `20459948` | cores of the commit |
|---|---|---|
| `d05a93ad`, with the cures for lost and wrong answers | 7.21, 6.99, 7.87 | 7.46, 7.74, 7.57 |
| `7704b04a`, with columns, one queue, and fewer wake-ups and certificates | 6.64, 6.57, 6.95 | 5.68, 5.41, 5.66 |

That is 15% less, and not half. The second commit's receipt p99 is 6 ms longer. Under `wave --scale 3 --fleets 0.75 --spread` it is 22% less, with `9fa50db7`. All were without AVX-512.
Under `cutoff`, the last moment's votes counted 99.83, 99.90 and 99.76%, against 99.83, 99.24 and 99.23% at `20459948`. With `--singles` that was 96.5, 99.0 and 97.5%, against 95.8, 97.5 and 95.7%.

These are the same runs in full, taken in turn on one 32-core machine. Those of `quarry` have 4 epochs, and those of the wave have 3.

| workload | commit | cores | receipt p99 | worst lag | MB |
|---|---|---|---|---|---|
| `quarry` | `20459948` | 6.64, 6.57, 6.95 | 313, 313, 314 | 531, 532, 532 | 111, 111, 109 |
| | `7704b04a` | 5.68, 5.41, 5.66 | 320, 319, 320 | 536, 554, 531 | 98, 99, 98 |
| `wave --scale 3`, with fleets | `20459948` | 11.4, 10.4, 9.7 | 7,347, 5,179, 4,648 | 1,186, 539, 530 | 272, 261, 266 |
| | `9fa50db7` | 8.8, 8.1, 7.8 | 3,935, 3,074, 2,651 | 539, 524, 521 | 186, 180, 183 |

The wave's crest fills that machine, so its load ran up to 3 s late with the first commit, and 0.4 s with the second. Every timely vote counted.

The core has grown to about 50,000 lines and 198 timers, where we aimed for 44,000 and 125.
