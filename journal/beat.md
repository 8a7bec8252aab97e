# A cheaper beat

## The problem

Every 40 ms each validator sent a parcel to 24 peers and acked theirs. That cost it 0.19 of a core at any load, and 0.85 with 100 validators.
`quarry` took 11.2 cores without AVX-512, and the aim was 7.

## The roofline

For each parcel, a peer must check one signature and make one, the owner must check 17 acks of 24, and two packets are sent and received.
At 20 µs a signature and 5 for each end of a packet, that is 75 µs, or 0.045 of a core at 600 parcels a second. That is computed.
The other three quarters were wake-ups, syncs and cold caches: the driver woke 1,060 times a second, and wrote 186 times. No function had over 6% of the profile.
So we made fewer parcels, and fewer wake-ups for each.

## What was built

The rules are in [`beat.rs`](../crates/protocol/src/beat.rs).

1. **A quiet lane rests at every second beat** (`22d845a`), among 16 validators or more. The p99 belongs to the lanes that are farthest from a quorum,
   so those never rest. Nor does a lane with 192 submissions waiting, so a crest is packed as before. The beat itself is 40 ms for each 32 validators.
2. **The driver does brief checks itself** (`9977f28`). A worker cost two wake-ups, and found its cache cold. Larger jobs still go to the workers,
   and jobs grow when the driver is busy, so it sheds this work by itself. The simulator still gives every job to a worker.
3. **Peers with time to spare wait for their own beat** (`175d83a`). A receipt waits only for the farthest peers of the nearest quorum. Each heartbeat tells
   a peer how much earlier than theirs its ack would come. If a beat falls within that time, the peer checks the parcel then. It shares a sync with the
   peer's own parcel, and the ack shares that parcel's packet. Peers beyond the quorum wait too, until one of them is needed for a certificate.
   Any other parcel now waits 5 ms for company, where it waited 5 to 10.

## What each gains

One build, with a switch for each, ran `quarry` with world round trips on a 32-core EPYC without AVX-512. Each row is **one run** of two epochs.
Cores are the threads' own clocks during the second epoch, and counts are for one validator and one second. Datagrams are counted twice, since the delayed links send each again.
The first row already has [the flat registry](work-per-submission.md) and the wait of 5 ms. The 11.2 cores were measured on another day, so the gap to that row is not a gain that we have shown.

| | cores | driver and workers | network | driver's wake-ups | its writes | datagrams | receipt p50, p99 | worst lag |
|---|---|---|---|---|---|---|---|---|
| none | 8.63 | 5.21 | 2.67 | 1,060 | 186 | 2,274 | 210, 321 | 521 |
| 1 | 7.75 | 4.67 | 2.32 | 864 | 153 | 1,687 | 237, **350** | 540 |
| 1 and 2 | 7.17 | 4.17 | 2.25 | 743 | 151 | 1,619 | 236, **348** | 530 |
| all three | 6.82 | 3.92 | 2.13 | 561 | 89 | 1,439 | 240, **353** | 524 |

We did not run 100 validators. Each now gets 620 parcels a second, where it got 2,475.

## What it costs

- **The median receipt is 30 ms slower.** That is the price of resting.
- **The first second of a load is slower.** A resting lane's tail is longer, and a busy lane has not yet earned one. We found that in the simulator, where one epoch of `quarry`
  had a p99 of 302 ms without 1 and 3, and 308 with them. Waits of over 320 ms rose from 17 to 714 in 119,486, and 710 of those began in the first second.
  We believe that this also explains the real runs' p99, which misses its aim of 330. Tails are now counted in bytes, which gives bundles more room. We have not measured since.
- **A near peer that stops acking** can cost two more beats, until the next heartbeat hurries the distant ones. So can each turn of a liar that acks now and then.

## Not built

- **One beat of 60 ms for all.** It saves as many parcels, but adds 20 ms to the farthest lanes, and so to the p99.
- **Holding signed acks until a packet leaves.** It needs a timer for each peer, and saves no sync.
- **Not waking the driver for an ack that cannot complete a certificate.** We reckon that at 0.2 of a core in all.

## Wrong guesses

- That resting would leave the p99 alone, since the resting lanes are still quicker than the farthest. We had not thought of the tails.
- That 3 would save a core. It saved a third of one. The network thread's cost follows its wake-ups, which hardly fell, more than its packets.
