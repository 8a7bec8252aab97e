# What every validator does for every submission

## The problem

In a tenfold wave on 25 four-core machines with AVX-512, each validator spent 10 µs for every submission in the mesh, where the roofline is about 2.
The driver's one thread had 2.4 of those. Roughly, of a validator's time:

| share | |
|---|---|
| 16% | curve arithmetic |
| 15% | faulting in pages, and giving them back |
| 10% | looking claims up in the registry |
| 5% | indexing claims, and counting them against quotas, all on the driver |

## What was built

- **The registry's records are in flat pages** of 1,024 (`20d9b87`), where they were in a persistent tree. A lookup misses the cache for the record and its projects,
  and no longer at each level. A copy of the registry costs a pointer for each page, and a change copies the pages that it touches.
- **A submitter's first run of claims takes one entry in the index** (`4c55db8`), where each claim took one. Later runs are indexed by claim as before, so a search
  reads at most 16 claims whatever a liar packs. With 400,000 submitters the table is 9 MB in place of 52, by arithmetic. Quotas are charged once for each run too.

**Neither was timed by itself.** We did not index by submitter alone, since a search could then read a quota from each of 25 lanes.

Later, the field's profile had a tenth of the driver's time in searches of this index, which each copy of a bundle caused. `bf2dc8e` lists a submitter's first four runs, so adding a copy reads no earlier parcel.
**We could measure no gain.** We replayed [the wave's benchmark](checks-under-load.md#the-measure) nine times each, with a quarter of the submitters sending twice, in a debug build on a very busy machine. The driver took 486 to 668 ns
a submission before (median 579), and 525 to 617 after (578). We did not count how many of those copies were packed.

## Keeping freed pages

The allocator [gives freed pages back after 200 ms](read-budget.md), so each epoch faults in again what the last one freed. These are single runs of two epochs, on a 32-core EPYC without
AVX-512, with the flat registry and [the cheaper beat](beat.md). Settings were given in `_RJEM_MALLOC_CONF`. Cores are the threads' own clocks during the second epoch.

| load | setting | cores | the driver's | faults a second, each | MB each | receipt p99 |
|---|---|---|---|---|---|---|
| `quarry`, world round trips | the default | 6.82 | 3.33 | 1,550 | 111 | 353 |
| | `narenas:2,dirty_decay_ms:15000` | 6.17 | 3.06 | 195 | 118 | 354 |
| `--scale 5 --fleets 0.75 --spread`, no delays | the default | 17.1 | 3.64 | 7,990 | 327 | 1,372 |
| | `narenas:2,dirty_decay_ms:15000` | 15.0 | 2.79 | 1,180 | 407 | 607 |
| | the same, and `thp:always` | 14.5 | 2.63 | 99 | 443 | 971 |

The load ran late in the third and fifth runs. With the old beat, the third collapsed: 23.8 cores, and 62% counted in its worst epoch.

**It did not become the default.** With one arena and 15 s, a validator grew by 325 MB in `tests/readers`, which allows 300, and a read took 3.5 s, where it allows 3. That was one run, on a busy machine.

We wanted an arena that keeps its pages only for the threads that handle parcels, since it is the API's floods that need them given back.
[That came later](page-faults.md#an-arena-for-the-work-on-parcels).

## Wrong guess

That the registry's lookups were [3% of the work](cost.md), and not worth a table. That was measured with half the submitters, and before bundles cut the signatures to a third.
