# QUIC's window, for waves and after loss

## The problem

CUBIC's window grows only when a full window is acknowledged. Ours begins at 512 kB, which carries 1.8 MB a second to a peer
288 ms away. A tenfold wave needs 3 MB a second or more, and is over in a few round trips. And after 8 s of 20% loss the window
took three epochs to grow back, since between waves it is never full.

## The trials

[`waves.rs`](../crates/node/src/peers/waves.rs) has one sender and 24 peers, with round trips from 12 to 288 ms. They share an uplink
with a tail-drop buffer and 1,500-byte packets. QUIC and the sockets are real, and time is simulated. A parcel goes to each peer every
40 ms, and a wave lasts a second. The narrow uplinks also lose 0.5% at random. The buffer holds 20 ms unless the row says otherwise.

The figures are the p50 and p99 of a parcel's delay in ms. **The floor is about 80 and 146,** which is distance alone. The first and
last columns are the middle of three seeds, and the others are one seed. A p99 with loss varies by a third from seed to seed.
The switches are in `890ca20`.

- **Regrowth:** after four round trips with no congestion, a shrunken window doubles in each round trip, full or not.
- **2 MB:** regrowth, and a first window of 2 MB.
- **By distance:** regrowth up to 5 MB a second times the round trip.
- **On demand:** regrowth, and a calm window doubles at once, up to 2 MB, when we send as fast as it allows.

| uplink; MB a second to each peer | before | regrowth | 2 MB | by distance | **on demand** (kept) |
|---|---|---|---|---|---|
| 1 Gbit/s; 3 | 98, 309 | 98, 303 | 97, 170 | 98, 170 | 100, **177** |
| the same, three waves 12 s apart | 95, 276 | 95, 276 | 95, 170 | 96, 170 | 95, 170 |
| 1 Gbit/s; 4.5 | 121, 652 | 128, 530 | 121, 463 | 122, 433 | 125, 456 |
| 1 Gbit/s; 7.5, which overflows | 406, 1,732 | 361, 1,737 | 454, 1,443 | 451, 1,147 | 460, 1,326 |
| 200 Mbit/s; 0.25, three waves | 88, 404 | 88, 390 | 86, 428 | 87, 396 | 88, 399 |
| 200 Mbit/s; 0.6, three waves | 119, 460 | 122, 578 | **153, 697** | 134, 488 | 122, 486 |
| the same, with a buffer of 5 ms | 325, 1,140 | 267, 790 | 319, 995 | 264, 748 | 264, 750 |
| 200 Mbit/s; 1.4, which overflows | 527, 1,099 | 522, 1,026 | **719, 1,422** | 591, 1,051 | 492, 946 |
| the same, three waves | 429, 1,631 | 471, 972 | 555, 1,348 | 595, 1,128 | 490, 1,017 |
| those, with a buffer of 100 ms | 466, 1,124 | 545, 1,096 | 598, 1,263 | 612, 1,288 | **566**, 1,103 |
| 200 Mbit/s; 0.9, for 10 s | 152, 1,571 | 180, 764 | 196, 943 | 201, 815 | **202**, 873 |
| 50 Mbit/s; 0.3, for 10 s | 1,066, 7,888 | 856, 5,323 | 1,006, 4,692 | 965, 4,756 | 885, 6,150 |
| 200 Mbit/s; 0.6, 2 s after 8 s of 20% loss | 160, 1,680 | 126, 670 | 172, 692 | 131, 672 | 128, **561** |
| the same, 6 s after | 130, 1,744 | 120, 449 | 148, 682 | 134, 525 | 119, 466 |

Regrowth alone mends the last two rows, and doubling on demand mends the first. A wave that fits 200 Mbit/s is too slow to set the doubling off.

**What it costs.** On an uplink that is full or nearly so, the median is up to a third worse, while the p99 is level or better. Far peers now
get their share, and near ones give it up. A receipt needs 16 peers, so we went by the tail. The controller is also less polite to other traffic than it was.

## What failed, and wrong guesses

- We meant only to raise the first window. But the library paces packets by the window, so a large one sends all 24 copies of a parcel
  at once, and overflows a narrow uplink at 60% of its rate.
- Regrowth by 1.4 times a round trip, with no slow start, was no gentler than doubling. Nor did a wait of two round trips in place of four matter.
- The first relay always read the far peers last, so they took every loss, and waited 14 s in the row of 0.9 MB. It now shuffles them.

No whole mesh has run on these uplinks. Votes and receipts share them too, and are not in the trials.
