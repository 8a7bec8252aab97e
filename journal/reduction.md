# Counting an epoch

Claims were first sorted during the epoch, as most of this page describes. They are now [counted in parts](#counting-in-parts) after the cutoff.

## The problem

The *reduction* turns an epoch's agreed parcels into its batch: it sorts every claim, tallies each
project and hashes the entries. It ran between the agreement and the signatures, while everyone waited.
With no link delays, the lag was 103 ms at 10,000 submissions a second and 649 ms at 50,000. At 1.2
million entries, one core took 230 ms to list them, 23 to tally and 75 to hash.

## What was built

- **Sorted groups.** The claims about one project share their few hashes, so a claim is eight bytes in
  one flat array, and merging more claims in is mostly copying.
- **Merging during the epoch.** A parcel under a certificate is certain to be in the batch. A worker
  merges such parcels in whenever they would add an eighth. The reduction merges the rest. If anything
  was sorted that the agreed digests do not list, it starts afresh, so the batch never depends on this.
- **Starting on a guess.** The favourite's pick is reduced as soon as it is held, and signed only once
  the subset allows that. The reduction has its own threads, so it never waits behind signature checks.
- **Smaller batches in memory.** An entry is a submitter's number and a pointer to what it shares with
  its neighbours. That is about 12 bytes in place of 56, and a validator keeps four batches.
- **Hashing sixteen leaves at a time,** where the processor has AVX-512. Parcels' trees gain too.
- An epoch's parcels are freed by a worker, and not between the final batch and the anchor log.

## Where the time goes

These are milliseconds on one core of a busy Xeon with AVX-512, for 1.2 million claims on 20,000
projects, of which 88% were sorted beforehand. Each is the median of three runs. The first column is
the [earlier measurement](fill-grace-lead.md), and was not taken alongside the others.

| | before | a heap object for each group | **flat arrays** (`8c76e19`) |
|---|---|---|---|
| during the epoch | 0 | 618 | 152 |
| afterwards: sort and merge | 230 | 52 | 24 |
| afterwards: tally and hash | 98 | 54 | 44 |
| afterwards: free the groups | | 12 | 0 |
| **between agreement and signature** | **328** | **118** | **68** |
| the compact form, before the archive's sync | | 13 | 13 |

The middle column merged at each eighth and the last at each quarter, which explains up to half of the
difference in the first row. The rest was cache misses. The middle version was never committed.

## What it did to the lag

Less than that table suggests, on the only quiet machine that we had: 32 virtual EPYC cores without
AVX-512, for all 25 validators. These are three alternate runs of three epochs, with no link delays.
`2fe6efc` also has the new lanes, the new transport and the sharing of signature checks.

| worst lag of each run, ms | `4fea194` | `2fe6efc` |
|---|---|---|
| `quarry` | 673, 285, 294 | 484, 322, 261 |
| `quarry --scale 2` | 1,022, 771, 646 | 725, 721, 686 |

The ranges overlap, so this shows no gain, and the lag there still doubles with the load. By the first
table the reduction is now some tens of milliseconds of it. We believe that the rest is the rush at the
cutoff: 5% of an epoch comes in its last 200 ms, and every validator checks the signatures of what has
no certificate yet. At twice `quarry` that is 12,000 × 25 × 12 µs, or 3.6 s of CPU, on a machine that is
two thirds busy. That is arithmetic, and not a measurement. `--scale 5` and `tenfold` do not fit on that
machine, and have not been measured on a quiet one with AVX-512.

## The compact form

A final batch is encoded before it is stored or anchored. `a4d2d2e` encodes the rows as they are, where each entry was expanded and its hash compared. For 1.2 million entries the bytes are the same, and the best of nine runs
fell from 32 ms to 12. The medians were 92 and 19, but those are by the clock, in a debug build on a very busy machine.

At 400,000 a second in the field, the reduction takes 1.1 s of one thread, which gets under half of a core. Splitting the count and its hashing among threads is the next thing to try.

## Not taken

- **A tree for each project,** so that untouched projects are not hashed again. A project has about 60
  entries and a tenth of them come too late to be sorted beforehand, so no project is untouched.
- **Hashing pages in a compact form.** It would save part of the 44 ms at ten times Quarry's load, and
  would change a format that every client implements.

## Wrong guesses

- That sorting early is free, since it is the same work done sooner. The first version cost two and a
  half times the CPU of one sort at the end, because each merge visited every group's own allocation.
- That the reduction was nearly all of the lag's growth. On a machine short of cores it is not.

## Counting in parts

The merges cost three times what the reduction did, and the reduction still ran on one core. Now that [each epoch numbers its snapshots](parcel-form.md#memory), nothing is sorted ahead:

1. Count the claims of each snapshot, and sort the snapshots, of which there are some 50,000 for 1.2 million claims. That gives every project its place.
2. Move each claim to its project's place, as eight bytes: its submitter and its snapshot's rank.
3. On up to eight cores, sort and tally each project in place, and then hash the pages. The same array becomes the batch's entries.

These are nanoseconds of processor time for each vote, over all threads, in three replays of `cargo bench -p tidemark-protocol --bench wave`, with a development build on a very busy Xeon with AVX-512.

| | during the epoch | after the cutoff | the driver's steps |
|---|---|---|---|
| before | 311, 305, 312 | 106, 102, 102 | 591, 598, 596 |
| numbered, and counted in parts | 0 | 158, 141, 151 | 721, 689, 687 |

The two rows replay different recordings, and in the second the validator checked 8% more signatures. More is done after the cutoff than before, so **with one core free the lag is a little longer,** and with two or more it should be shorter. With four validators and 1.2 million votes, four epochs' lags were 272, 293, 275 and 325 ms before, and 269, 269, 270 and 247 after.
That is one run of each, on a machine with no core to spare.

An earlier trial packed the project, the age, the submitter and the hash's number into 64 bits, and panicked on a long late window or on 131,072 hashes in a project. A row names no project or age, since its place says those, so it has no such limits.

If no two submitters agree, step 1 sorts 1.2 million snapshots, which took one core 306 and 330 ms by itself. So that sort is shared among the cores too, which was not timed. Sorting 128-bit keys took 151 and 157 ms, but needs a rule for ties, which a liar can make.
