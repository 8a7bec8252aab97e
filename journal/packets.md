# Larger packets between validators

**The problem.** In [the field](field.md), the kernel and the tunnels took over a core of each machine, and that grew with the number of packets.
The busiest validator sent its peers 235,000 packets in a run in which it gave receipts to 63,000 requests. Our QUIC library tries no packet over 1,452 bytes,
whatever the path takes.

**The choice.** It now tries up to 6,500 bytes, with the same search (RFC 8899). **This gains nothing across the public internet,** where paths take 1,500.
It helps where they take jumbo frames, as within a cloud, and in our field trials.

| `wave`, two epochs | the path takes | packets for 1,000 submissions, before | after |
|---|---|---|---|
| 4 validators, scale 1 | 1,500 bytes | 20.8, 20.8, 20.9 | 20.7, 20.7, 20.7 |
| 7 validators, scale 2, fleets | 9,000 bytes | 24.5, 24.4, 24.4 | 10.1, 9.9, 10.1 |

These were release builds, in turn, on a quiet 32-core EPYC. In the second row the links' threads took 1.84, 1.79 and 1.99 µs for each submission before, and 1.66, 1.83 and 1.94
after, which shows no gain. That is expected on loopback, where the kernel never cuts a run of packets apart. The gain on a real network was not measured by itself.

**Why not 8,952,** which a jumbo frame holds? The library hands the kernel ten packets at once. The kernel refuses more than 64 KiB, and the library takes that
refusal for a failed probe, and drops all ten in silence. We read that in its source, and did not try it.

**The cost.** On an ordinary path the search loses about 15 probes, by arithmetic, so a new connection keeps to 1,200 bytes for a dozen round trips.
The losses that [congestion control forgives](transport.md) are now counted in packets, where they were 14,000 bytes.
