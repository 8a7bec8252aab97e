# Slow disks, and where the CPU goes

## A sync held up every step behind it

The driver synced each step before it took the next. A receipt needs several steps in a row: take the
request, pack the checked submissions, and count the acks. With syncs of 135 ms at the eight busiest
validators, it waited for four or five syncs.

Three things were changed.

1. **Steps go on during a slow sync,** and share the next one. Output still leaves in the order of the
   steps, and only through `Unsynced`. The status, events and answers to questions wait with it. A step
   that archives a batch never joins earlier steps, so a crash can leave only what it could have left before.
2. **A quick disk is still synced by the driver itself.** A second thread would cost a wake-up for each
   sync, and steps would no longer gather behind it. The driver hands over only after a sync of over 5 ms.
   We did not measure handing over always.
3. **A receipt does not wait for the disk.** Each of its acks was synced before it was sent, and a peer
   can ack our parcel only after we have synced it. A refusal promises nothing, so it does not wait either.

These are runs of `quarry` for three epochs with world round trips, on 32 virtual EPYC cores. A preloaded
library added 135 ms to each `fdatasync` of validators 0 to 7.

| | receipt p50, ms | p99, ms | worst lag, ms | last moment counted | deliveries |
|---|---|---|---|---|---|
| before (`da362d4`), three runs | 792–802 | 1,362–1,519 | 1,114–1,887 | 48–55% | 37–38 |
| with 1 and 2 (`8469532`), three runs | 630–633 | 1,131–1,170 | 1,029–1,117 | 88–92% | 30 |
| with 3, and the new lanes (`2fe6efc`), one run | 462 | 962 | 1,255 | 90% | 25 |

The other two epochs of the last run took 922 and 859 ms. The aim of 1.0 s for the worst lag is missed.

We had expected the first change to be enough. It was not, because a reply still waited for the sync
under way and then for its own step's, although those writes were other validators' parcels.

One result is unexplained. At five times `quarry`, which is far more than that machine carries, 13 to 23%
was on time at `da362d4` and 10% at `8469532`. The clients' retries and the HTTP server also changed
between those commits. But a starved thread makes a sync look slow, so the hand-over may play a part.

## Fair turns

The driver used to handle packets in the order of their arrival, so one peer's pile delayed everyone's
votes. Each peer now has its own queue, and at most a millisecond between two steps. The turn is measured
in time and not in packets, so nobody has to know beforehand which packets are slow.

## Where the CPU goes

These are `validator_cores` from three alternate runs with no link delays, on 32 virtual EPYC cores
without AVX-512. The first pair of runs shared its host with other work.

| | `4fea194` | `2fe6efc` |
|---|---|---|
| `quarry` | 16.4, 14.3, 14.4 | 14.6, 12.9, 11.7 |
| `quarry --scale 2` | 22.2, 22.9, 21.9 | 22.5, 21.7, 20.9 |

The aim without AVX-512 was 9 cores, so that is missed. One epoch of `quarry` at `2fe6efc`, under `perf`:

| share of the validators' CPU | |
|---|---|
| 43% | the workers' curve arithmetic, with the little else that they do |
| 8% | the driver's signatures: signing acks, and checking the acks for its own parcels |
| 24% | the network's thread, of which nearly half is in the kernel |
| 7% | the driver in the kernel: syncs and wake-ups |
| 3% | the protocol's own logic |
| 15% | everything else: the API, allocation, copying, hashing |

On a Xeon with AVX-512, a few commits earlier, the same three threads had about 30% each. That machine was too busy with other
work to give a count of cores. In neither profile do the journal's encoding or the hash that seeds a
batch's weights reach 1%, so we left them alone.

## The next step, measured but not taken

Without AVX-512 our Ed25519 library falls back to plain 64-bit arithmetic, while `ed25519-zebra` uses
AVX2. These are microseconds a signature on one busy Xeon core, best of 40.

| batch of | 1 | 4 | 17 | 64 | 400 | 4,096 |
|---|---|---|---|---|---|---|
| ours, with AVX-512 | 22 | 31 | 14 | 4.5 | 3.8 | 2.8 |
| ours, with AVX-512 switched off | 36 | 46 | 33 | 19 | 13 | 11 |
| `ed25519-zebra` | 37 | 25 | 20 | 12 | 11 | 10 |

Using it on such machines would save perhaps a quarter of the signatures' half, or 1.5 cores of 12. That
would still miss the aim. It would also let validators decide validity with two different programs, which
needs much more differential testing than we have.
