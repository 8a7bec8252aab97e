# Page faults, against memory in a flood

**The problem.** The allocator gave freed pages back after 200 ms, and faulting them in again [cost a tenth of a validator's time](work-per-submission.md#keeping-freed-pages).
But if it keeps them longer, a flood of readers can grow a validator by more than [the 300 MB allowed](read-budget.md).

**The decision.** The threads that work on parcels share [an arena that keeps its pages](#an-arena-for-the-work-on-parcels). The API's threads still give theirs back after 50 ms.

**Where they come from.** By a profile of the faults, over a third are in the buffers of signature checks, a tenth in the write-ahead log's, and under a tenth each in received parcels, sorting and Merkle paths.
Most of the first are inside the curve library, where we cannot reuse them.

## What was tried

Each setting was given in `_RJEM_MALLOC_CONF`. *Fit* is `lg_extent_max_active_fit:40`, which lets a large free stretch be cut up for small requests. The waves had four validators and fleets,
and ran side by side, once, with a development build on a full machine. So the faults mean more than the times. Growth is the peak in each run of `tests/readers`.

| setting | faults for 1,000 submissions | µs for each | growth, MB |
|---|---|---|---|
| 200 ms | 301 | 13.5 | 257, 239, 253, 239, 280, 241 |
| threads cache buffers of up to 4 MB | 304 | 13.5 | |
| one arena, and fit | 186 | 13.5 | 147, 225; later 289, 290, 296 |
| two arenas, 500 ms, and fit | 157 | 12.7 | 255, 275, 257, 281 |
| two arenas, 1 s | | | 296 |
| one arena, 1 s, fit, and no arena for huge buffers | | | 297 |
| one arena, 2 s | | | **305** |
| one arena, 2 s, fit, and no arena for huge buffers | | | 296 |
| the same, 15 s | | | **344** |
| two arenas, 15 s | 68 | 12.4 | |

In a larger wave, two arenas with `thp:always` took the faults from 348 to 188, and saved no time.

**None of these was adopted.** Every setting that saved time left too little margin in a flood, and [so did 200 ms](read-budget.md#a-narrow-margin-again). One arena also doubled the time of a short simulated sweep.

## Less to fault in

`39637e5` gives a received parcel exactly the memory that it needs, where the decoder doubled it, and fills a table of hashes only as far as it is used. With [the cheaper requests](request-cost.md#the-server),
that took the faults of a wave with fleets from 149, 149 and 148 to 142, 142 and 146. It was not measured apart.

## An arena for the work on parcels

[In the field](field.md#a-third-trial), giving pages back cost a fifth of a validator's time. So we tried again to keep them in the whole process, with long bodies on the heap,
where they could reuse freed pages. Each row is one run of `tests/readers`, on a full machine.

| allocator | pages are kept | growth, MB |
|---|---|---|
| jemalloc 5.4, one arena | not at all | 199 |
| with fit, and no arena for huge buffers | for 15 s | **323** |
| and with its old size classes | for 15 s | **325** |
| with its allocator for huge pages (`hpa`) | for 12 s, and 15% of those in use for ever | **352** |
| mimalloc 3.7, with huge pages and without | for 16 s | **429**, **452** |
| with huge pages | for 40 ms | **358** |
| without | not at all | 253, and **over 50 never came back** |

A flood really uses 200 MB, and what one attack frees does not fit the next. So no single setting will do. **The driver, its workers and the links now allocate from one arena that keeps pages for up to a minute** (`79b7908`),
and *fit* is on everywhere. The greatest growth in two runs was then 245 and 231 MB, as before.

These are alternate runs of two epochs of `quarry --scale 5 --fleets 0.75 --spread`, with no delays, on a quiet 32-core EPYC without AVX-512. All votes were counted. Faults are the whole machine's, with the load's and the start's.

| | cores | receipt p99, ms | worst lag, ms | faults, millions | MB each |
|---|---|---|---|---|---|
| before | 15.5, 13.4, 14.3 | 542, 224, 331 | 902, 517, 600 | 6.6, 6.4, 6.5 | 268, 261, 267 |
| after | 12.9, 13.5, 13.4 | 195, 263, 218 | 474, 541, 502 | 2.6, 2.6, 2.6 | 269, 275, 272 |

The middle pair shows no gain. In one pair of waves at scale 3, with seven validators, their own faults fell from 227 to 45 for 1,000 submissions. In a later epoch, half of those that remain are the API's.

**The price is an older library.** Choosing a thread's arena is a safe call in `tikv-jemalloc-ctl` 0.7. In 0.8 it is `unsafe`, since nothing checks that the caller names the right type. So we went back from jemalloc 5.4 to 5.3.1,
and the figures above include that. Our three calls need the same care either way, and a test reads their values back. The next upgrade must either allow `unsafe` for them, or find typed calls.

A validator also stays at the size of its last crest for a minute. Requests that reach the driver, and strangers' packets at the peer port, are in the keeping arena too.

## A gateway's pages

In a cold wave of 400,000 clients in the field, the top entry of a validator's whole machine was the kernel clearing fresh pages for its gateways. That took 7.6%, or five times the key exchanges.
We think that the host must supply each page too. A connection touches about 42 kB. Three of its pages are the beginnings of `h2`'s buffers, whose sizes cannot be set.

These are two gateways' faults for each of 10,000 TLS clients, in one run each.

| | first epoch | later epochs | MB |
|---|---|---|---|
| pages go back after 50 ms | 9.5 | 0.6 | 442 |
| they are kept | 9.6 | 0.1 | 460 |
| and are huge (`thp:always`) | 1.1 | 0.1 | 607 |
| **they are kept, and touched before the ports open** | **0.65** | **0.0** | 1,020, for a registry of 50,000 and a quorum of 3 |

Huge pages gained nothing in the field: 97% had receipts after 7.7 s, against 7.4. The last row moves the work out of the wave, and does not remove it. On our own machine, where a fault is cheap, it saved 26 of 522 µs for each client.
Its price is a start that is slower by those faults, and memory that a large registry of fleets never uses, for up to an hour.

## Wrong guesses

- That a flood's growth was mostly free stretches too large to be reused. With *fit*, 15 s still fails.
- That the threads' own caches would reuse the checks' buffers. They hold nothing larger than a few pages, whatever the setting says.
- That an allocator which shares whole pages between threads and sizes would reuse them better in a flood.
