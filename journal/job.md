# The job, and its targets

Snapshotters wait for a receipt, and consumers wait for the anchored batch. Nothing else that we do is
visible to either. So the **main number** is the lag from an epoch's cutoff to its anchored batch, in the
slowest epochs, with 8 of 25 validators faulty. An average would hide just the epochs that people remember.

Lag is easy to buy dishonestly, so it has guards:

| a way to cheat | the guard |
|---|---|
| close the epoch early | the share of submissions from the last 500 ms that count on time |
| fill parcels for longer | the p99 wait for a receipt |
| let a slow reply slow the load | the load is open-loop, and waits count from the scheduled time |
| drop what is awkward | every run ends in an audit of every receipt |

## What is possible

On `data/world-rtt.csv`, with no CPU or disk time, a receipt needs one round trip to a quorum: 259 ms for the
worst-placed validator, and about 328 with 8 down. Lag needs about five all-to-all steps: 491 ms, and about
766 with 8 down. The closest real system that we know, Powerloom's validator mesh, reported a median of 89
to 97 s, of which 75 s were configured windows, and 2.26% of epochs missed. Its network closed in 2026.

We aimed for a worst lag of 1.25 s with all up and 2 s with 8 faulty, receipts in 350 and 500 ms, and then
for 5 cores across the mesh. [docs/performance.md](../docs/performance.md) has what we reached.

## A wrong guess

We took those five steps for a floor that a real protocol would miss by two or three. It takes exactly five,
and two of them pass through one well-placed validator, which is quicker than all-to-all. See
[common-subset.md](common-subset.md).

## The present target

The mesh met those aims, and then counted a tenfold wave from fleets. Real snapshotters connect for themselves, and operators pay for each byte. So the target is now **400,000 lone clients,**
each with three votes an epoch, TLS connections of its own, and a verified outcome. Each of 25 validators has four cores, 4 GB and 200 Mbit/s, and 8 fail at a crest.

The main number is the largest crowd whose worst epoch counts 99.9%, and then its receipt p99. [crowd-benchmark.md](crowd-benchmark.md) has each trial. We also want a vote to take half the processor time that it did at `20459948`.

| `quarry`, 25 validators, three runs each in turn | cores of `20459948` | cores of the commit |
|---|---|---|
| `d05a93ad`, with the cures for lost and wrong answers | 7.21, 6.99, 7.87 | 7.46, 7.74, 7.57 |
| `7704b04a`, with columns, one queue, and fewer wake-ups and certificates | 6.64, 6.57, 6.95 | 5.68, 5.41, 5.66 |

That is 15% less, and not half. The second commit's receipt p99 is 6 ms longer. Under `wave --scale 3 --fleets 0.75 --spread` it is 22% less, with `9fa50db7`. All were without AVX-512.
[performance.md](../docs/performance.md#on-one-machine) has those runs. Under `cutoff`, the last moment's votes counted 99.83, 99.90 and 99.76%, against 99.83, 99.24 and 99.23% at `20459948`. With `--singles` that was 96.5, 99.0 and 97.5%, against 95.8, 97.5 and 95.7%.

The core has grown to about 49,000 lines and 188 timers, where we aimed for 44,000 and 125.
