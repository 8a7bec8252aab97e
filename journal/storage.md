# Storage: our own append-only files

## The problem

Nothing signed may leave a validator before it is synced, so a sync is on the path of every receipt
and every vote. Each validator writes every submission: 1.1 MB/s at Quarry's load and 11 MB/s at ten
times that, and the benchmark puts 25 of them on one disk. Almost all of it is dead a few epochs
later, and is read back only at a restart. The exception is the final batches, which are written
once, in order, kept for good, and read by number.

The first design named `fjall` 3, an LSM tree, because one synced commit costs it no more than a
bare append. Its compaction had not been measured.

## Options, measured

One thread writes 1,200 synced groups an "epoch", of random bytes, and drops what is three epochs
old. Six epochs warm up and 14 are measured. `fjall` is 3.1.13 with its default options and
`PersistMode::SyncData`, and each group is five values. Bytes are the kernel's `write_bytes` for the
process, and CPU is the process's, compaction included. Each figure is the median of three runs, on
ext4 in a virtual machine (Xeon) that was also compiling: CPU varied by up to 2.4 times between runs
of one row, and bytes by 11% at most.

| groups of 11 KB | written per byte | CPU per sync | sync, median | on disk at the end |
|---|---|---|---|---|
| `fjall`, deleting keys | 2.09 | 215 µs | 399 µs | 233 MB |
| `fjall`, a keyspace an epoch | 1.40 | 135 µs | 345 µs | 259 MB |
| our journal, only appending | 1.37 | 120 µs | 349 µs | never pruned |
| **our journal, reusing segments** | 1.37 | 60 µs | 154 µs | 65 MB |

| groups of 110 KB | written per byte | CPU per sync | sync, median | on disk at the end |
|---|---|---|---|---|
| `fjall`, deleting keys | 3.38 | 695 µs | 605 µs | 2,230 MB |
| `fjall`, a keyspace an epoch | 1.56 | 345 µs | 517 µs | 765 MB |
| our journal, only appending | 1.04 | 315 µs | 599 µs | never pruned |
| **our journal, reusing segments** | 1.04 | 108 µs | 246 µs | 402 MB |

With the larger groups `fjall` also peaked at 330 to 455 MB more memory than the journal did. The
1.37 is the cost of syncing whole 4 KB pages.

`fallocate` was tried as a simpler way to spare a sync its metadata, and doesn't: with 5 KB writes,
appending took 136–142 µs of CPU a sync, a preallocated file 103–107, and overwriting 38–50.

## What was chosen, and why

`crates/store`: checksummed frames in two kinds of file.

- **The journal** is a run of 16 MiB segments. One step of the protocol is one frame, so it survives
  whole or not at all. Pruning retires whole segments, which are then written over.
- **The archive** is one file of batches, and a side file with every sixteenth offset. That index is
  never synced, because it can be rebuilt by reading; so a batch costs one sync.

At tenfold load 25 validators write 275 MB/s of parcels. At 1.04 bytes a byte that is 286 MB/s, and
at `fjall`'s best it is 429. We also need to say exactly what damage does, which is easier with
600 lines of our own: what remains is always a prefix of what was written, and a prefix is just an
old disk, which recovery handles anyway.

## Wrong guesses

- We expected `fjall` to write several bytes a byte however it was used. With a keyspace for each
  epoch it comes close to a plain append. What decided it was reusing segments, which halves the cost
  of a sync or better, and memory.
- Cutting at the first bad frame isn't enough. A lost *first* segment looks like a pruned one, so each
  frame records where the journal then began. And a reused segment is full of well-formed old frames,
  so each checksum is seeded with the frame's offset.

- We thought that cutting off a failed append was enough. After a failed sync Linux marks the pages
  clean and goes on showing them, and a disk that fails a sync may well fail the cut. The next run then
  read a sound frame, synced with success, and built on bytes that no disk held. Opening now writes the
  journal's last group again, and the archive's records after its last mark.

## How failures are tested

A small library, preloaded into the real program, keeps a second copy of each file that only syncs
reach, and fails the n-th write, sync, cut or rename. A device that fails to order would need root, and
hooks in the store would test a program that nobody runs. It does not model a lost file *name*, and it
needs Linux and a program that is linked dynamically.

## What it costs

Damage deep in the archive is found only when that batch is read. That batch alone is then fetched
from a peer into a second, small archive. Cutting the first one there was simpler, and could stop the
mesh: see [early.md](bugs/early.md).
Until the first segments are freed, a few epochs after each start, syncs cost what appends do.
