# Keeping the checks shared under load

## The problem

In a tenfold wave in the field, each validator spent 8 µs on every submission in the mesh, about 5 of them in its workers and its driver.
[Shared checks](shared-checks.md) should check a bundle 11 times. But each lane that we read had found its checkers too slow 13 to 20 times in
five epochs, and each time it asked everyone. So sharing stopped at the crest, where it was needed.

## The measure

`cargo bench -p tidemark-protocol --bench wave` plays one such wave through 25 validators on simulated processors, the slowest of which takes 1.6 times
as long as the quickest. Its counts are exact, and its waits are only a model's. It then times one central validator alone, on all that it had received.
That leaves out the API, the links, the disk and clients' copies.

## What each change gains

Each row of a commit adds one change to the commit above it. *Checks* is the mesh's signature checks for each bundle, those of certificates and headers too,
and then the busiest validator's part. Waits are the p50 and the p99, in ms.

| | checks | waits | with `SLOWNESS=150`: checks | waits |
|---|---|---|---|---|
| before, `f1b96bf` | 15.5, 0.77 | 494, 1,362 | 18.3, 0.87 | 1,532, 2,736 |
| a loaded lane replaces only its slow checkers, `fae5b8e` | 13.7, 0.74 | 470, 1,316 | 14.5, 0.81 | 1,104, 2,504 |
| it draws them from all its peers, `35f41da` | 13.7, 0.55 | 448, 1,334 | 14.5, 0.61 | 1,070, 2,584 |
| it shows fewer certificates, **`212917f`** | **13.0, 0.52** | 444, 1,312 | **13.2, 0.57** | 1,038, 2,512 |
| *lost:* everyone checks, `8df7b5f` | 26.1, 1.05 | 1,146, 2,094 | 26.3, 1.06 | 2,064, 3,218 |

With 8 validators down every ack is needed, so `6fc9472` gives a loaded lane no spare checkers then. The two changes before it gain nothing there.

| `DOWN=8` | checks | waits |
|---|---|---|
| before | 12.6, 0.80 | 874, 2,240 |
| no spare checkers | 10.6, 0.68 | 778, 2,112 |
| fewer certificates | 10.3, 0.66 | 774, 2,098 |
| everyone checks | 18.0, 1.06 | 1,518, 2,444 |

**Sharing stays, although bundles exist.** Without it the code could be about 450 lines shorter, and a wave's median wait would double.

A lane is *loaded* once 2,048 of its submissions lack a certificate. A lighter one behaves as before, since there checks are cheap and distance is what counts.
The price is that checkers who lie can cost a loaded lane's parcel three waits where they cost one. We did not time that attack.

These lost to replacing, as switches that were never committed. Compare them with `fae5b8e`.

| with `SLOWNESS=150` | checks | waits |
|---|---|---|
| ask everyone, but only after twice the time that a quorum of acks took | 15.8, 0.80 | 1,202, 2,718 |
| ask everyone, but wait 0.1 ms more for each submission in flight | 13.8, 0.75 | 1,270, 2,620 |
| replace, and prefer peers that have acked already: as good, and more code | 14.3, 0.78 | 1,104, 2,482 |

## Cache misses

These are nanoseconds a submission, from a debug build with AVX-512 on a very busy machine. The gains are about as large as the noise.
Page faults were left alone.

| change | part | before | after |
|---|---|---|---|
| only checkers look in the registry, and many records at a time, `0a3aba1` | checking parcels | 2,925, 2,489, 2,665 | 2,126, 2,328, 2,363 |
| the index of submitters is an array, `a421a71` | the driver | 688, 767, 829 | 612, 660, 670 |
| one sort by project and submitter, with 16 bytes a claim in place of 64, `a2d02e8` | sorting, in the release builds below | 158 to 190 | 132 to 188 |

A claim that the registry does not allow now counts as a forgery. It may be stored, but no honest validator vouches for it or lists it, and a certificate needs one that does.

## In all

Microseconds a submission, for release builds that ran alternately on a quiet EPYC without AVX-512. Each is the last of a process's three replays.

| | `f1b96bf` | `212917f` |
|---|---|---|
| the default | 5.6, 6.0, 5.9 | 4.2, 4.9, 5.0 |
| `SLOWNESS=150` | 6.5, 7.2, 7.1 | 4.6, 5.5, 5.6 |
| `DOWN=8` | 6.3, 6.3, 6.5 | 5.2, 6.0, 6.1 |

**We aimed to halve it, and gained about a fifth.** With AVX-512, the debug build now takes 1.8 to 2.5 µs. One run of 2.2 had these parts. The floors are computed.

| | µs | floor | what is left |
|---|---|---|---|
| peers' parcels: signatures and trees | 1.23 | 0.7 | certificates, and batches too small for the library's quickest method |
| clients' bundles | 0.27 | 0.07, without forgeries | [sifting](sifting.md) |
| the driver | 0.45 | not computed | our own lane's trees, acks and receipts, and 6,000 steps an epoch |
| sorting and reducing | 0.26 | not computed | a merge copies all that is sorted |

## The first wave after a start

A lane chooses only peers that have checked for it before, and until it has enough it asks everyone. In `8674d21`, a loaded lane that lacked them tried any peer that had not failed it.
These are counts of the same benchmark with `FLEETS=75 EARLY=0`, after its model had gained a busy driver.

| | checks | waits |
|---|---|---|
| **everyone is asked** | 14.6, 0.80 | 546, 1,042 |
| *lost:* untried peers, while too few are proven | 13.6, 0.75 | 468, 1,010 |
| *lost, and never committed:* also keep those once enough are proven | 13.7, 0.73 | 476, 996 |
| lanes that are warm (`EARLY=1`) | 13.6, 0.73 | 460, 948 |

**We took it back, because it cost votes.** In `a_stranger_with_two_thousand_keys_makes_no_honest_vote_late`, three honest votes were late with it, and none without. We did not trace why. A flood
just before the cutoff makes lanes loaded, and we guess that waiting for untried checkers then takes too long. *Wrong guess:* that whom a lane asks decides only its speed.
*Wrong guess:* that cold lanes were much of why the first epoch is slow in the field. In this model they add only 7% to its checks.

## Left open

- Until a lane has had valid acks, it asks everyone. So the first wave after a start pays double, at its beginning.
- The AVX-512 library decompresses every public key in every batch, and takes no decompressed ones. That is roughly a tenth of a check.
- Sorting could wait until a crest has passed.

## Wrong guesses

- That the registry and the index were the cure, since they head the field's profile. The signatures are spread over twenty functions.
- That waiting longer for slow checkers is enough. It makes the fewest checks, but leaves them with the slowest machines.
- Our second model of the processor put too much on the links' one thread. That was then the limit, and everyone checking seemed nearly free.

## The rule at `2046395`

The owner asks f+2 of its
nearer peers to check each parcel. It chooses these **checkers** from the peers that have checked for it before, and
until there are enough of those, it asks everyone. If its checkers fail it, it asks everyone to check the waiting
parcels, and chooses new checkers. It stops doing that while the mesh is overloaded, that is, when more than f have
failed it in one epoch and its own checks are queueing too.

Once 2,048 of its submissions lack a certificate, a lane is **loaded** for the rest of the epoch. It then draws on all its
peers, and first tries replacing only the slow checkers. With f validators down, it asks just f.
