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

## From 13.5 cores to 8.5, without AVX-512

One build, with a switch for each change, ran `quarry` with no delays on 32 virtual EPYC cores. Each row is one run of two
epochs, and the same settings gave 8.93 and 8.82 in two runs. The threads' columns are cores, summed over the 25 validators
during one epoch. The switches were never committed to `main`.
The settings that we kept lie between the last two rows, and gave 8.5.

| | `validator_cores` | workers | driver | network | packets a second, each | lag, ms | receipt p50, p99 |
|---|---|---|---|---|---|---|---|
| before | 13.5 | 5.9 | 3.0 | 3.0 | 1,347 | 320, 298 | 52, 225 |
| with 1, 2 and 3 below | 8.9 | 3.4 | 2.1 | 2.3 | 1,210 | 180, 161 | 42, 112 |
| the same without 1 | 12.7 | 6.8 | 2.7 | 2.5 | 1,205 | 256, 209 | 51, 177 |
| the same without 2 | 9.2 | 3.4 | 2.2 | 2.7 | 1,447 | 177, 183 | 42, 115 |
| the same without 3 | 9.4 | 3.5 | 2.4 | 2.7 | 1,200 | 198, 152 | 43, 124 |
| with 4 as well | 8.3 | 3.4 | 2.1 | 1.9 | 1,212 | 188, 173 | 42, 122 |
| with 5 as well, at 6 ms | 7.9 | 3.1 | 2.0 | 1.9 | 1,212 | 179, 174 | 45, 125 |

Other work on the host held up the first five rows' runs, so the gains of 2 and 3 may be smaller than they look.

1. **Batches are checked with AVX2** ([`equation.rs`](../crates/types/src/equation.rs)). Without AVX-512 our Ed25519 library falls back
   to plain 64-bit arithmetic. We now add up the batch equation on `curve25519-dalek`, and keep each key's decoded point. We had
   guessed that this would save 1.5 cores, from timings in a loop. It saved 3.9, probably because the library's
   tables (see the next section) also cost far more in a cold cache than in a loop. The price is that two programs now decide
   validity. The tests give both every edge case of ZIP-215 in batches of six sizes, and every single changed bit.
2. **QUIC runs on a clock at half speed** ([`half_speed.rs`](../crates/node/src/peers/half_speed.rs)). We had asked for
   acknowledgements to wait 50 ms, and the library silently allows no more than 25 ms or the round trip. So on short paths they
   missed the next parcel and went alone. Long paths gain nothing. One side effect is that after heavy loss, the part
   of CUBIC's recovery that goes by the clock takes twice as long. That was not measured.
3. **An ack or a parcel does not wake a driver that will wake within 3 ms anyway.**
4. **The network's thread naps for 1 ms when it runs out of work,** unless the driver has something to send. We had
   [tried this before](fill-grace-lead.md) and seen no gain, on a machine whose noise was larger than the gain.
5. **Parcels wait at least 5 ms for company, and not 3.** More of a beat's parcels then share one batch and one sync.

These showed no gain: a nap for the driver too (8.9 against 8.8 without), a nap of 0.5 ms for the network's thread, and one API thread in place of two.

Microseconds a signature, in a loop on one busy Xeon core. The second row is from an earlier day.

| batch of | 1 | 4 | 17 | 64 | 200 to 400 |
|---|---|---|---|---|---|
| the library, with AVX-512 | 18 | 17 | 11 | 4.6 | 4.0 |
| the library, with AVX-512 switched off | 36 | 46 | 33 | 19 | 13 |
| our equation, with AVX2 | 45 | 25 | 20 | 12 | 11 |
| the same, with the keys' points kept | 41 | 21 | 16 | 11 | 10 |

## With AVX-512, the checks were faulting in pages

Page faults, and giving the pages back, took 8% of the validators' CPU. For a batch of under about 300 signatures the library builds 5 kB
of tables for each point, which is a megabyte or more. The allocator [gives freed pages back after 200 ms](read-budget.md), and each
of the four workers had its own arena and its turn only now and then. So such a batch is now checked in pieces of 64.
These figures are for a batch of 60 to 300 signatures every 40 ms, on four threads in turn:

| | µs a signature | page faults a batch |
|---|---|---|
| before | 11.6 | 259 |
| one arena | 9.6 | 121 |
| **pieces of 64** | **8.5** | **78** |
| both (`9ceb7b7`) | 8.1 | 34 |
| both, with pieces of 32 | 8.8 | 17 |
| neither, with thread caches for buffers of up to 4 MB | 12.2 | 251 |

In the mesh, the two together took a validator's workers from 5,400 faults a second to 1,800. But one arena was taken out again: with
10,000 connections open, a validator held 495 MB with it and 403 to 410 MB without.

## What is left

With AVX-512, `quarry` took 7.2 to 7.4 cores before all this and 6.3 after. That machine was saturated by other work in every run, which makes
each core slower, so only the difference means much. Those runs had the one arena. We had no quiet machine with AVX-512. The profile at `d5a9664` is flat:

| share of the validators' CPU | |
|---|---|
| 24% | curve arithmetic: 18% for submissions, headers and certificates, and 6% for acks |
| 18% | QUIC, its encryption and its system calls |
| 14% | the rest of the network's thread: tasks, wake-ups, packing and unpacking |
| 10% | the API |
| 7% | the protocol's own logic |
| 6% | the journal's writes and syncs |
| 21% | allocation, copying, Merkle trees, page faults and wake-ups |

About 3.3 of those cores do not depend on the load: at a tenth of it, with world round trips, the mesh still took that. They are the price of a beat every 40 ms,
in which each validator sends and receives 48 packets, signs 24 acks and syncs twice. We did not build these ways to lower it:

- **Acks that ride on the next parcel** would halve the packets, and add up to 40 ms to every receipt.
- **Asking only a quorum and two more for acks** would save an eighth of the packets and a quarter of the signing, or about 5%.
  Each liar among those asked would then cost a round trip.
- **One signature for all the acks of a step** would save under 3%, and change the receipt's format.

## Against older commits

`fef472e` and an older commit were run in turn, three times each, on a 32-core EPYC without AVX-512. Each run had two or three epochs of `quarry`.
Everything was receipted, and no promise was broken.

| | commit | validators' cores | worst lag, ms | receipt p99, ms |
|---|---|---|---|---|
| no delays | `4fea194` | 14.8, 14.7, 14.5 | 344, 271, 288 | 156, 138, 132 |
| | `fef472e` | 8.9, 8.8, 8.8 | 206, 188, 195 | 120, 128, 121 |
| world round trips | `4fea194` | 16.7, 16.3, 16.2 | 706, 643, 645 | 336, 324, 323 |
| | `fef472e` | 11.1, 11.0, 11.1 | 534, 543, 530 | **382, 392, 379** |
| those, with 8 crashed | `2faa0db` | 17.5, 17.6, 17.4 | 2,047, 1,981, 1,973 | 381, 383, 388 |
| | `fef472e` | 9.0, 9.1, 12.2 | 760, 777, 1,007 | **434, 444, 694** |

The last run's host was starved. **The receipt p99 with world round trips is about 60 ms worse than it was,** and we have not yet found out why.
With AVX-512 it is about 320 ms, as it was, so the slower signature checks of that machine are a part of it.

## Where the time goes at five times the load

This is one epoch of `quarry --scale 5` with no delays, on a 32-core EPYC with AVX-512, at `46af45f`. The validators took about 15 cores, which is
12 µs for each submission at each validator. The aim of 9 cores would be 7 µs.

| cores | threads | mostly |
|---|---|---|
| 6.9 | workers | curve arithmetic (about 4), copying, Merkle trees, and looking each claim up in the registry |
| 3.0 | network | QUIC, packing and unpacking parcels, and waking the driver |
| 2.7 | driver | checking acks, and indexing every claim to find its copies |
| 1.9 | API | 16,700 requests a second, with no function over 0.1 of a core |

Outside the arithmetic nothing takes more than a twentieth. The largest item that we could remove is the registry's lookups, with a flat table in place of
the persistent vector. We reckoned that at 3%, and did not build it. Reaching the aim would take a cut of 40% everywhere, or fewer than 11 checks of each signature.

`tenfold` needs twice this, and its clients and links need 6 cores more, so it does not fit on one such machine. The load then runs seconds late,
and the run measures the load as much as the mesh.
