# What a vote costs, and why it is not yet half

## The problem

A vote should cost half the processor time that it did at `20459948`. At `a83b4b98`, `quarry` cost 0.85 of that, and its receipt p99 had risen from 313 ms to 320.

**The p99 is now level again, and the cost is still 0.85.** What the changes below saved was spent on those milliseconds.

## Where the time goes

These are profiles of all 25 validators for one epoch: the release build of `a83b4b98`, with world round trips, on a busy 32-core EPYC with AVX-512. Each has about 75,000 samples of the processor's clock, sorted by the names of functions.
Figures are percent of the validators' time. We did not profile again after the changes, which moved the total by less than the runs differ.

| `quarry`: 4.1 cores, or 16 µs for each vote at each validator | driver | network | API | other threads | all |
|---|---|---|---|---|---|
| making and checking signatures | 18.0 | | | 0.7 | **19** |
| sleeping and waking, in the kernel | 5.1 | 5.6 | 3.0 | 0.4 | **14** |
| our own code, with its maps and trees | 12.0 | 5.1 | 0.6 | 0.4 | **18** |
| QUIC and its encryption, or HTTP | | 8.9 | 4.3 | | **13** |
| Tokio's tasks and channels | 0.4 | 4.3 | 1.4 | | 6 |
| sockets, in the kernel | 0.2 | 2.3 | 1.1 | | 4 |
| the disk, in the kernel | 2.6 | | | 0.2 | 3 |
| allocation, copying and page faults | 3.8 | 2.2 | 1.3 | | 7 |
| the rest | 6.1 | 5.0 | 2.9 | 2.1 | 16 |
| **in all** | **48** | **33** | **15** | **4** | |

| `wave --scale 3` with fleets: 4.3 cores, or 5.8 µs | driver | workers | network and its spare threads | API | all |
|---|---|---|---|---|---|
| making and checking signatures | 16.8 | 10.1 | | | **27** |
| sleeping and waking, in the kernel | 2.8 | 0.3 | 5.2 | 1.7 | 10 |
| our own code, with its maps and trees | 12.1 | 0.8 | 4.3 | 0.4 | **18** |
| QUIC and its encryption, or HTTP | | | 6.6 | 3.2 | 10 |
| Tokio's tasks and channels | 0.3 | | 3.4 | 1.4 | 5 |
| sockets and the disk, in the kernel | 1.4 | | 1.2 | 1.5 | 4 |
| allocation, copying and page faults | 3.6 | 1.2 | 1.4 | 1.6 | 8 |
| the rest | 5.3 | 1.6 | 3.9 | 3.0 | 14 |
| **in all,** with 4 more for counting and syncing | **42** | **14** | **26** | **13** | |

In neither does any function of ours have much over 1%. Hashing for trees is about 1 to 3%, and page faults under 1%.

### Beside the roofline

| µs for each vote at each validator | measured | roofline, computed |
|---|---|---|
| `quarry` | 16 | 3.4: 0.6 for the vote, and [75 for each of 372 parcels a second](beat.md#the-roofline) |
| the wave, over its whole epoch | 5.8 | 0.6 for the vote, and about 0.3 for its parcels |
| its signatures | 1.6 | 0.4: nine of the 25 check each bundle of three, at 3.4 µs |

- **A signature is at the library's floor for its batch.** Alone, with a cold cache, a batch of 8 took 9.0 µs for each, one of 16 took 6.6, and those of 32 to 192 took 4.8 to 5.3. One of 1,024 took 3.4. Larger batches need longer beats.
- **A mesh with no votes takes a whole core,** in the half of the wave's epoch that is quiet. Two thirds of that is the network's thread: 27 ms a second for 200 packets each way, against 55 for three times as many under `quarry`.
  A trace of its system calls shows it waking after nearly every nap, 190 times a second, for a heartbeat, an acknowledgement or a timer.
- **The rest follows the number of parcels,** and the receipt p99 fixes that. The six lanes farthest from a quorum make two fifths of them.

## What was built

1. **Both clocks are read at one instant.** The steady clock and the wall clock were each rounded to a millisecond, so the mesh's clock jumped by one at some heartbeats. Peers' parcels were then checked just before our own was packed, and the two
   no longer shared a sync and 24 packets. A trace of every step showed this.
2. **A distant lane's parcel waits for no company** at the peers that complete its quorum, unless it is the second within 20 ms. Lanes that may rest now always spare 10 ms, so theirs still do.
3. **Naps are short only where such a parcel or its ack is expected:** 1 ms at its owner, and about 2 at those peers.
4. **A light lane whose owner has a backlog replaces only its slow checkers,** as a loaded lane does. It had asked all 24 peers.

### What each gains

| by itself | before | after | how it was measured |
|---|---|---|---|
| 1: packets a second, between cutoffs | 506 | 487 | one epoch of `quarry` each, side by side, in development builds |
| 1: syncs a second | 56 | 53 | the same |
| 1: receipt p99 | 322 | 317 | the same. On a quiet machine, with three other switches, it was 320 and 321 against 320 and 321, so this is not shown |
| 2, with naps of 2 ms at distant owners: receipt p99 | 320 to 325 | 315.0 to 316.0 | three runs and six, on quiet machines, but not in turn |
| 3: receipt p99 | 315.8, 315.7, 316.0 | 314.1, 313.8, 314.2 | in turn, with `20459948` at 314.2, 314.4 and 314.4 |
| 3: cores | 5.94, 5.83, 5.89 | **6.18, 5.98, 6.20** | the same, with `20459948` at 7.11, 7.20 and 7.27 |
| 4: checks of all kinds for each bundle | 14.7 | 14.4 | exact counts of `STEADY=1 SLOWNESS=470 cargo bench -p tidemark-protocol --bench wave` |
| 4: its modelled receipt p50, p99 | 562, 2,122 | 498, 1,514 | the same. At a crest (`SLOWNESS=250`), or with 8 down, nothing changes |

### In all

These are release builds, in turn, for two epochs with world round trips, on 32-core EPYCs without AVX-512 that ran nothing else. Each pair of rows had one machine. No run broke a promise.

| workload | commit | cores | receipt p50 | p99 | worst lag | MB | also |
|---|---|---|---|---|---|---|---|
| `quarry` | `20459948` | 8.51, 8.12, 8.15 | 242, 240, 242 | 319, 315, 318 | 568, 535, 563 | 105 | |
| | `42d810f9` | 6.94, 6.76, 6.97 | 244, 244, 244 | 316, 315, 317 | 550, 543, 561 | 91 | 12.0 checks |
| `wave --scale 3`, fleets | `20459948` | 11.5, 10.6, 10.2 | | 6,435, 4,903, 4,264 | 533, 528, 529 | 259 | the load was 1 to 2 s late |
| | all but 3 | **12.0**, 8.5, 8.3 | | **13,888**, 3,297, 2,868 | **5,665**, 528, 530 | 175 | 13.2 checks; 0.4 s late |
| `cutoff` | `20459948` | 7.02 | 249 | 372 | 692 | 118 | last moment 99.76% |
| | all but 3 | 6.01 | 251 | 366 | 687 | 105 | 99.94% |
| `quarry --singles` | `20459948` | 8.54 | 240 | 321 | 563 | 111 | 99.82% |
| | all but 3 | 7.35 | 246 | **325** | **574** | 100 | 99.94% |
| `fanout` | `20459948` | 13.9 | 316 | 580 | 809 | 131 | |
| | all but 3 | 12.5 | **335** | 547 | 787 | 120 | 20 checks |

In the wave's bad run, the host kept the machine's processors waiting for 218 s in all, and 97.9% counted in the worst epoch. No run of `20459948` met such a host.

In the simulator, over 30 epochs, the `worst` liars cost a median lag of 1,105 ms against 1,104 at `a83b4b98`, a worst lag of 1,878 against 1,880, and a receipt p99 of 485 against 495. For `worst-for-receipts` that p99 is 411 against 405.

## The aims, row by row

| | aim | result | where the rest goes |
|---|---|---|---|
| processor time without AVX-512: `quarry`, the wave | half | **missed:** 0.85, 0.80 | the profiles above |
| the same with AVX-512 | half | **not measured** in turn | |
| memory for each vote of an epoch | 120 bytes | **missed:** the largest validator grows by 350 from `quarry` to the threefold wave, where it grew by 640 | That includes the registry, waiting requests and pages that are kept. By [a heap profile and arithmetic](parcel-form.md#what-is-left), an even lane needs 140, of which 75 are the last five batches |
| write-ahead log for each vote | 33 to 45 bytes, and a tenth | **met:** the whole data folder grew by 35 in the wave, and 45 under `quarry`, where it grew by 132 | |
| checks for each vote, in a mesh that is just too full | 11 | **missed:** 13.1 and 13.3 in the real wave's two epochs, and 14.7 when starved | A quiet mesh makes 12.0. The owner and its checkers are 11 already. By reading, the rest are a lane's first parcels, which ask everyone, its tail at the cutoff, and replacements |
| `quarry`: receipt p99 | no worse | **met** | |
| `quarry`: worst lag | 500 ms | **missed:** 513 to 561, where `20459948` had 514 to 568 | Five steps across the world take 459, by arithmetic. We did not trace the rest |
| proofs from old batches | 3,000 a second | **met** [earlier](old-proofs.md), with 4,400, and not measured again | |
| idle traffic of one validator among 100 | 100 kB a second | **missed:** about 400, in one run of `quarry --validators 100 --scale 0.01 --shares 0.005` | Messages alone are up to 275. Heartbeats and their acknowledgements are about 60 with headers, by arithmetic, so we believe that the rest is [the agreement](wake-ups.md#heartbeats-as-changes) |
| tenfold waves with fleets, and `quarry --scale 40`, on separate machines | | **not measured** here | |
| each call through the command, Python and TypeScript | | **not measured** here | |

## Tried, and not kept

The commit "Keep trial switches for what shares a step, a sync and a packet", which was then reverted, has these as letters in the variable `SW`. [Earlier switches](unfinished-packets.md) were tried with them.

| letter | what it does | result |
|---|---|---|
| `h` | A step that starts a brief job waits for the next, and shares its sync. | After change 1 it had little left to merge. |
| `i` | What comes while the driver is awake may be left, as if it had been asleep. | About a seventh fewer steps, in a starved run. They are the cheapest ones. |
| `q` | QUIC's clock goes at a quarter of the speed, so that acknowledgements wait 96 ms on short paths too. | Packets that hold only an acknowledgement fell from 23 a second to 7. But a lost last packet would wait 46 ms longer. |
| `g` | No parcel waits for company while the driver dozes. | 2 to 3 ms off the p99, but about 65 syncs a second in place of 53. Change 2 does this only for distant lanes. |

The first three, with change 1, took 5.83 and 5.87 cores, against 6.02 and 6.25 without, on a machine whose runs differ by that much.

**Optimizing the whole program as one unit** (`lto = "fat"`, `codegen-units = 1`) had not built after eight minutes on 32 cores, where the usual build takes two. It was never run.

## What we would try next

- **Naps that last until a pressing packet is due.** Their times follow from the beat. But a heartbeat that waits in the socket lengthens the measured round trip, so this needs the kernel's times of arrival. It could save half of the network thread's wake-ups.
- **Letting every lane rest.** By a model of the beats, that is a fifth fewer parcels and packets, and about 8% of the time, for a p99 of 355 ms.
- **Driving QUIC's state machine ourselves,** for most of Tokio's 4% and some of QUIC's 9.

Together those would not reach a half.

## Wrong guesses

- That the extra packets between cutoffs were mostly a parcel and its acks leaving apart. That was one in twenty. We had counted over a stretch that held a cutoff, whose agreement sends each peer about 24.
- That taking away a wait of 5 ms would take 5 ms off the p99. A quarter of the slowest hundredth are sent in an epoch's first half second, some to near lanes, while the last epoch is being agreed and counted.
- That a parcel's wait for company was needless after a nap.
