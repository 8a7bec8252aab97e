# The links on several threads

## The problem

One thread did all the peers' traffic, and on separate machines it was full from three times the rated load. But at rest its cost is nearly all wake-ups,
which is why it [naps between bursts](cost.md). More threads that are always in use would add wake-ups, and lose the nap.

## The roofline

Sending a submission to 24 peers takes [about 6 µs](parcel-encoding.md), or 14 where the kernel cannot segment UDP (GSO). So one thread carries a lane of at most
170,000 or 70,000 a second. A quarter of a tenfold wave's crest is 180,000, and 1 Gbit/s carries 72,000 with lone signatures and 190,000 in bundles.

## The options

| option | |
|---|---|
| a multi-threaded runtime for everything | Not built. Each burst of packets would wake several workers, and one that naps would not keep the others from waking. |
| a thread and a socket for each group of peers | Not built. A call must reach the right socket before we know who is calling, and each beat would wake every thread. |
| **spare threads, only during a surge** (kept) | [`crew.rs`](../crates/node/src/peers/crew.rs). Each link's and connection's task moves to a pool of up to four threads while a megabyte of messages passes in 40 ms, and returns 200 ms after. |

We count bytes, and not how busy the thread is. A starved thread looks busy, and more threads would only add to a full machine's work.

## What it gains

These are from the trial in [parcel-encoding.md](parcel-encoding.md), in µs of the sender's processor time for each submission.

| | the one thread, before | the network thread, after | the four spare threads together |
|---|---|---|---|
| the old encoding | 9.2, 7.5, 9.1 | 0.70, 0.66, 0.70 | 7.7, 8.0, 7.5 |
| shared bytes | 6.5, 5.7, 6.2 | 0.69, 0.63, 0.69 | 5.4, 5.5, 5.4 |
| shared bytes, in bundles of three | 2.0, 2.2, 1.8 | 0.27, 0.23, 0.23 | 1.7, 1.8, 1.5 |
| without GSO: the old encoding before, and shared bytes after | 16.1 | 1.1 | 13.2 |

The sum is the same, and the four threads shared their part to within a tenth. So the busiest thread has under a quarter of the work that it had.
**We did not see the rate rise in step:** with shared bytes it was 93,000 to 166,000 a second before, and 109,000 to 154,000 after. The machine was full, and each spare thread
spent nearly three times as long waiting for a core as running. Four idle cores should carry 650,000, and that is not measured.

## What it costs

Three meshes ran side by side on their own cores of a 32-core EPYC without AVX-512, for two epochs with world round trips. The builds took turns.
"After" has the spare threads and the new encoding. Figures are `validator_cores`.

| | before | after |
|---|---|---|
| `quarry`, on 20 cores | 11.35, 10.85, 10.65 | 11.19, 11.02, 11.07 |
| `quarry --scale 0.01`, on 8 cores | 1.90, 1.76, 1.72 | 1.85, 1.80, 1.77 |
| `quarry --scale 0.5 --validators 7`, on 4 cores | 2.10, 2.03, 1.98 | 2.06, 2.04, 2.04 |

Each median is within the earlier range, but up to 2% higher. That build read the clock at every poll and every message, so now it does so only once in a megabyte.
`quarry`'s receipt p99 went from 430, 394 and 357 ms to 365, 347 and 352. The small mesh counted 88, 99 and 99% of the last moment before, and 94, 96 and 96% after.

We then ran the same again, with that change and [the new window](quic-window.md). The host took the machine's processors away for much of the last three runs.

| in the order run | seconds lost to the host | `quarry`: cores | its receipt p99 | its share counted | scale 0.01 | on 4 cores |
|---|---|---|---|---|---|---|
| before | 1 | 10.98 | 419 | all | 1.79 | 1.85 |
| after | 1 | 11.12 | 352 | all | 1.80 | 2.06 |
| before | 11 | 11.77 | 361 | all | 1.93 | 2.16 |
| after | 202 | 15.35 | **12,247** | **87%** | 2.68 | 2.27 |
| before | 173 | 12.24 | 596 | all | 2.62 | 2.24 |
| after | 176 | 12.42 | 690 | all | 2.64 | 2.23 |

So the idle cost is level, and `quarry` may cost 1 to 2% more, which these runs cannot resolve. The most starved run was overloaded, though it broke no promise.
To see whether the spare threads make starvation worse, we ran `wave` on ten validators that shared four cores with their clients, and killed two at a crest.
Two runs before receipted 84 and 98%, with worst lags of 6.6 and 3.8 s. Two after receipted 95 and 89%, with 5.8 and 3.3 s. That shows no difference, but it is a small sample.
