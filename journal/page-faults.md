# Page faults, against memory in a flood

**The problem.** The allocator gave freed pages back after 200 ms, and faulting them in again [cost a tenth of a validator's time](work-per-submission.md#keeping-freed-pages).
But if it keeps them longer, a flood of readers can grow a validator by more than [the 300 MB allowed](read-budget.md).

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

**None was adopted.** Every setting that saved time left too little margin in a flood, and [so did 200 ms](read-budget.md#a-narrow-margin-again). One arena also doubled the time of a short simulated sweep. An arena of its own for the API would settle it, but that still takes `unsafe` code.

## Less to fault in

`39637e5` gives a received parcel exactly the memory that it needs, where the decoder doubled it, and fills a table of hashes only as far as it is used. With [the cheaper requests](request-cost.md#the-server),
that took the faults of a wave with fleets from 149, 149 and 148 to 142, 142 and 146. It was not measured apart.

## Wrong guesses

- That a flood's growth was mostly free stretches too large to be reused. With *fit*, 15 s still fails.
- That the threads' own caches would reuse the checks' buffers.
