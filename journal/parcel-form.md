# The form in which a parcel is kept

## The problem

Every validator keeps every parcel of an epoch, in memory and in its write-ahead log. A vote arrives in 33 to 45 bytes, since
[a link](parcel-encoding.md) sends a bundle's signature once and leaves out hashes that it has sent before. It was then expanded to 112
bytes, and kept so in both places. The aims are a log of what arrived plus a tenth, and 120 bytes of memory for each vote of an epoch.

## The log

A parcel is logged as a short list, as on a link. All lanes share one table of hashes, which begins afresh in each segment and at each start.

| option | why not |
|---|---|
| the very bytes that came in | They rely on a connection's table, and so on frames that the log never sees: repeated parcels, refused ones, and those of epochs that are pruned. |
| a table for each lane and epoch | A segment can be pruned in the middle of an epoch, which leaves lists that cannot be read. Each project's hash would be stored 25 times. |
| a table for each sync | A sync has a few hundred votes, so most would carry their hash: up to 58 bytes in a bundle of three (computed). |
| **a table for each segment** (kept) | The log is pruned by whole segments, and damage cuts off only its end. So whatever is left can be read. |

The reader needs no mark where a table begins, because a writer never leaves out what its own table has not seen. A liar can make the
table forget honest hashes. Then a lone vote takes about 105 bytes at worst, which is still less than before.

A folder that may yet go back to an earlier release is written in the plain form. The writer changes form at the moment when the label is
raised, and both forms are read from one log.

## Memory

### Where it was

A heap profile (jemalloc's own, sampling each 64 kB) of one of seven validators, at the end of the fourth epoch of `wave --scale 3 --fleets 1`, which has 360,000 votes. This validator's own lane had about a third of them.
Its heap was 151 MB, and its resident size about 210.

| MB | bytes a vote | |
|---|---|---|
| 47 | 130 | parcels. Its own had up to twice the room that they needed |
| 31 | 87 | Merkle trees, mostly of its own parcels. Each level had grown by doubling |
| 23 | 64 | the genesis and the registry, which take 190 bytes for each submitter whether or not it votes |
| 13 | 36 | the rows and results of the last four batches |
| 12 | 32 | the links' tables of hashes, and the short lists of its own lane |
| 6 | 16 | the index of copies, and the quotas |
| 3 | 9 | claims sorted ahead |

So parcels were under a third. That is why an earlier trial, which halved them, seemed to change nothing.

### The options for a parcel

Only the last was built. The others' figures are computed, for bundles of three.

| option | bytes a vote | why not |
|---|---|---|
| columns, with each parcel's own table of hashes | 63 | Few projects come twice in a parcel. |
| the bytes that came in, with the link's table | 33 | A parcel would keep alive a table that a liar can fill with refused frames, and a fetched parcel has another table. |
| a counted pointer to a shared hash | 31 | Each vote writes a count in the cache line that other threads are reading, and the sharing needs a table for the whole process. |
| **columns, with one catalogue of snapshots for the epoch** (kept) | 28, and 2 for the catalogue | |

A parcel arrives with its bundles split and its snapshots whole. When a lane takes it, the driver replaces those with their numbers in the epoch's catalogue, which is a list that only grows and that any thread can read.
The catalogue belongs to no branch or link, so forks, fetched parcels and the write-ahead log need no rule of their own. A refused parcel adds nothing to it. A liar whose every hash is new costs about 140 bytes a lone vote, in place of 112.

**The driver still touches each claim once,** to number it. A worker could do that only before the lane's rules have been applied, and then refused parcels would fill the catalogue. Everything else that the driver does for a peer's parcel is by bundle,
and the numbers make [the count](reduction.md#counting-in-parts) cheap.

### Smaller things

- Trees take exactly the room that they need. A parcel of our own is hashed once, where it was hashed again on being certified, and another lane's only if a receipt is made from it.
- A peer's table of hashes is freed when its lane closes. With 25 validators and 20,000 projects that is 16 MB, or 13 bytes a vote, by arithmetic.

### What it gains

These are single runs of development builds on a very busy machine, with `--workload wave --fleets 1`. The figure is the largest validator's resident size in the fourth epoch. They came before the tables were freed.

| | votes an epoch | MB before | MB after | saved for each vote |
|---|---|---|---|---|
| seven validators, `--scale 3` | 360,000 | 204 | 163 | 114 bytes |
| four validators, `--scale 10` | 1,200,000 | 525 | 387 | 115 bytes |

In such small meshes a validator's own lane is a quarter of the votes or more, so its clients' requests and its own trees weigh far more than among 25. We have no figure for 25 validators.
The seven validators' processor time did not measurably change (1.72 cores before, and 1.71 after), since half of it is signatures and the machine was noisy.

### What is left

By arithmetic, for one of 25 even lanes in a tenfold wave, in bytes for each vote of an epoch:

| | |
|---|---|
| 31 | parcels and their catalogue |
| 75 | the last four batches and the new one, at 15 each: 8 for a row, 4 for the tree, and 3 for snapshots and results |
| 16 | the index of copies, and the quotas |
| 13 | the links' tables |
| 5 | our own lane's trees and short lists |
| **140** | **in all, against an aim of 120** |
| 64 | the registry, besides |

The batches are now the largest part. Dropping the three lowest levels of their trees would save 17, but each proof would then hash 128 entries, and the driver makes one for every replayed vote. Rows of five bytes would save 14, and need a second form for
projects with many hashes. Neither seemed worth that.

### Wrong guesses

- That numbering a snapshot would take 25 ns. A search of the catalogue's hash table is three cache misses in a row, and took 140. The catalogue now guesses the project's latest snapshot, and fetches a whole parcel's guesses at once. That was not timed.
- That the driver's time would fall. It does less for each bundle, but the numbering is new.
