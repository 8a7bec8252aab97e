# Fewer wake-ups and packets

## The problem

`quarry` took about 7 cores for 25 validators, and the aim was half. This is one profile of all 25, with world round trips, from a development build
on a full 32-core Xeon with AVX-512. Figures are percent of the validators' time.

| thread | in all | in the kernel | largest parts |
|---|---|---|---|
| driver | 50 | 4.7 | curve arithmetic 19, maps 3, allocation 2, syncs 3 |
| network | 35 | 6.0 | QUIC 7, Tokio's tasks and channels 7, encryption 1.5, sending 2.2, receiving 0.9 |
| API | 9 | 1.5 | |
| workers | 6 | 0.1 | curve arithmetic 3.5 |

The network's thread spent about 80 µs on each packet, where a warm one takes 5. No function of it had over 1.5%, and the kernel had only a sixth.
So the cost is in cold caches, and follows how often each piece of state is touched. Sending to many peers in one system call could save 1% at most, and was not built.

## The roofline

A beat's parcels are 372 packets a second for each validator, and the acks that a receipt is waiting for about 100 more. All else can share those.
The driver must wake for 25 beats, about 35 groups of urgent parcels, and 16 certificates.

## What was built

All but the last two apply only among 16 validators or more.

1. **The driver dozes** ([`doze.rs`](../crates/protocol/src/doze.rs)). Before it sleeps, the machine says how long each peer's parcels may wait, and how many acks each
   certificate lacks. Messages that would give a step nothing to do are left, and handed in later with the times at which they came. The simulator does the same.
   From 200 ms before a cutoff until its batch is final, and while a lane is loaded or held back, nothing is left.
2. **The network's thread naps for up to 5 ms** while the driver dozes, where it napped for 1. The nap is a 32nd of the round trip to a quorum.
3. **A heartbeat falls on a beat,** every 240 ms, and leaves with that beat's parcel and acks. The driver does checks of up to 512 signatures itself, so that those share a step.
4. **A distant lane's parcels may wait 80 ms** at peers that have that to spare, where they waited 40. Such acks had been a packet and a sync of their own, between two of the peer's beats.
   Small parcels that wait together are now checked in one pass.
5. **QUIC's acknowledgements wait 96 ms** for a packet to carry them, where they waited 50. Quiet lanes send only every 80 ms. A lost last packet is therefore sent again up to 46 ms later.
6. **A link's task polls only the part that was woken.** It had polled about a dozen futures for each packet.

[Fewer certificates](fewer-certificates.md) came with these.

## What they gain

These are single runs of two epochs of `quarry` with world round trips, from development builds on that full machine. Figures are for one validator and one second.
The last row also has [fewer certificates](fewer-certificates.md), and parcels that are kept in columns. No change was measured alone.

| | processor, ms | network's part | its wake-ups | packets | steps | syncs | receipt p50, p99 | worst lag |
|---|---|---|---|---|---|---|---|---|
| before | 264 | 88 | 790 | 786 | 472 | 68 | 244, 321 | 570 |
| 1, 2, 3, 5 and 6, partly traced | 218 | 57 | 291 | 693 | 220 | 64 | 249, 331 | 607 |
| all | 217 | 61 | 271 | 625 | 225 | 64 | 246, 326 | 554 |

**That is under a fifth, where the aim was half, and the receipt p99 is 5 to 7 ms worse.** We believe that the longer naps cause that, with the peers' checks that now come before our own parcel.
Nearly a third of what is left is curve arithmetic, and a quarter is the network's thread. Both follow the number of parcels.

In the simulator, the worst liars cost what they did: a median lag of 1,631 ms against 1,630, a worst of 1,880 against 1,773, and a receipt p99 of 497 against 496, over five epochs.
Real runs of `cutoff` and `--singles` were overloaded, on a machine with five times more work than cores, and have no runs of the old code beside them. They broke no promise, and show nothing else.

## Heartbeats as changes

A heartbeat has 12 bytes for each lane of each open epoch, so with 100 validators each sent about half a megabyte a second of them, by arithmetic.
A link now sends [only the bytes that have changed](../crates/protocol/src/wire/changes.rs), and the protocol sees whole heartbeats as before.
The fuzzer found that two bytes could then stand for 8 kB. Changes are now held to the same ratio as short lists, and padded to it.
What remains at rest is mostly the agreement: a digest, a pick, echoes and a quorum of endorsements each grow with the committee, and go to every peer.
We reckon those at over 100 kB a second among 100 validators, so the aim of 100 kB in all needs a change to the agreement.

## Tried, and not kept

| | result |
|---|---|
| huge pages for the heap (`thp:always`) | 6.44 cores against 6.74, side by side, but 175 MB for each validator in place of 110 |
| signing with `aws-lc` | 21 to 27 µs a signature, against 16 to 21, with cold caches and with warm |
| smaller pieces of a batch, to stay in the cache | µs a signature for 192, after a sleep: 25 in pieces of 7, 16 of 31, 11 of 64 or 96, and 13 in one piece. Pieces are now up to 96 |

These were only weighed:

- **A longer beat for the distant lanes.** They make two fifths of the parcels, but they are the receipt p99.
- **Sending to peers beyond the quorum only with heartbeats.** Only about a fifth of the pairs are beyond each other's quorum, so it would save 4%, and liars near us would cost more.
- **Driving QUIC's state machine ourselves,** without Tokio's tasks. That is about 7% of the whole.

## Wrong guesses

- That wake-ups were most of the cost. Halving the steps saved about a tenth. Each connection's state, and each batch's tables, are cold however many share a wake-up.
- That the checks were slow because their tables had left the cache. A batch costs the same after a sleep. On this machine it is 150 µs, and 10 for each signature.
