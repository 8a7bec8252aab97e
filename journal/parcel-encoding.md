# Encoding a parcel once

## The problem

Each link encoded every parcel for itself: the whole message, then its submissions again, to find them in it, and then their short form.
It also repeated a bundle's signature for each claim. A tenfold wave's busiest lane has 300,000 submissions, and 24 copies of
72 bytes of each take 4.1 s at 1 Gbit/s.

Sharing the bytes is not free. A link leaves out a hash that it has sent before, and each connection has sent different things.

## The roofline

A signature is 64 random bytes, a submitter takes 2.3 and a project about 1.3. Each project's hash must cross once in an epoch, and each
dissenting hash too, which is under 3 bytes a submission in that lane. So the floor is **70 bytes alone, and 26 in a bundle of three.** We take 72.0 and 27.8.

One core sends about 550 MB of QUIC a second, or 160 where the kernel cannot segment UDP (GSO). So 24 copies cost at least **3.1 µs alone, and 1.2 bundled.**

## The options

Only the last was built. The others' bytes are computed.

| option | why not |
|---|---|
| each parcel stands alone, with a table of its own hashes | a parcel of 30 has few projects twice, so it takes about 100 bytes a submission |
| share all but the hashes, which each link looks up in its own table | 24 lookups for each submission, in 24 tables of up to a megabyte |
| one shared table for all that we send, begun again when any link falls out of step | a liar that reconnects four times a second costs every link its savings |
| **a shared table for each of our lanes, and one for each connection** (kept) | |

A lane's lists are kept, so a slow peer gets the same bytes later. Answers to pulls use the connection's table, and so leave the lane's alone.
A connection that has missed a list, or rewinds, uses its own table until it is in step again, which is by the next epoch at the latest. That costs only its own
link. A sender never leaves out what its table has not sent, so the receiver's tables need no clearing, and a liar cannot make us clear a megabyte for each frame.

## What it gains

One sender, on four cores, pushed 1.2 million submissions to 24 peers over loopback, in parcels of 2,000. Its lanes had 300,000 each, on 20,000 projects with Zipf's weights,
and 2% dissented. Only the links ran. Figures are µs of processor time for each submission, in three runs of a test build, with [one thread](link-threads.md). The machine was full of other
work, so they are rough. The switches were not committed.

| | bytes | the sender, for 24 copies | each receiver |
|---|---|---|---|
| before | 72.0 | 9.2, 7.5, 9.1 | 0.61, 0.53, 0.58 |
| shared, lone signatures | 72.0 | 6.5, 5.7, 6.2 | 0.53, 0.50, 0.56 |
| shared, bundles of three | 27.8 | 2.0, 2.2, 1.8 | 0.24, 0.24, 0.22 |

That is 1.7 to 2 times the roofline. On loopback the sender also pays for the kernel's delivery. In `quarry` with lone signatures, the benchmark's outbound rate
was 4.9 to 5.1 MB a second, before and after.

## What it costs

- A hash that stays the same for many epochs is now sent once in each. The benchmark has no such hashes.
- A receiver keeps up to three tables for each peer in place of one, and a sender keeps two epochs' lists. With the spare threads, a validator's memory in `quarry` rose from 110 MB to 118.
- A frame can expand 23 times, where it could expand twice. It would be 112 times if a signature could cover more than a bundle. No frame expands
  beyond 8 MB, as before, and its count is checked before anything is allocated. Flow control and a link's turns count the expanded bytes.
- The peers' format rose to 6, so validators upgrade together.

## The simulator

It charged 112 bytes a submission. With `Scenario::packs_parcels` it runs the real encoder for each link, and `tidemark-sim pace --workload` sets that.
It is off by default, because the tests of faults were written for the heavier charge, and the real one would widen their links by half or more.
With it on, a simulated queue counts packed bytes where a real one counts 112.
