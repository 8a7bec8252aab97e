# Fewer certificates, and checks in a full mesh

## The problem

We had counted checks of submitters' signatures, and found 11 or 12 for each vote. `STEADY=1 cargo bench -p tidemark-protocol --bench wave` counts all signatures,
with 100,000 votes a second spread over the epoch. It found 15.8 for each bundle, of which 10.3 were submitters'. Most of the rest were certificates:
a lane showed one for every 256 votes, and 24 peers each checked its 17 signatures.

And a full mesh did more than a quiet one. A recheck, once queued, was done even if a certificate had come meanwhile. After the cutoff no certificate could come at all, so all 25 checked each lane's tail.

## What was built

The rules are in [`showing.rs`](../crates/protocol/src/epoch/showing.rs), and apply among 16 validators or more.

1. **A parcel leaves out its certificate** while the tail is under half of what peers accept, the last one was shown within a second, and the cutoff is not near.
2. **A lane that has closed or fallen idle sends its newest certificate by itself,** if that covers 256 more votes. A peer verifies it only if it saves that many checks.
3. **A peer drops queued rechecks** that a certificate has overtaken. So the longer its queue, the less of it has to be done.

An owner also no longer verifies its own signature in a certificate, nor does a peer build receipts from a certificate that it did not ask for.

## What they gain

These are exact counts from that benchmark, and its model's waits. `SLOWNESS=470` is a mesh that is just too full. At 350 it keeps up, and 2 and 3 change nothing.

| `STEADY=1 SLOWNESS=470` | all checks for each bundle | submitters' | receipt p50, p99 | lag |
|---|---|---|---|---|
| before | 15.1 | 12.0 | 512, 2,130 | 984 |
| with 2 and 3 | 14.9 | 11.7 | 520, 1,856 | 852 |
| *lost:* also put off rechecks that nobody asked for | 14.9 | 11.7 | 520, 1,856 | 852 |
| *lost:* also let pushed parcels overtake rechecks | 15.0 | 12.0 | 552, 1,986 | 884 |

The two that lost were switches that were never committed. The aim of 11 checks in a full mesh is missed. What 1 saves was not counted: by arithmetic, it is a tenth of all checks at the rated load.

## What it costs

If an owner fails, its peers may have up to a second more of its lane to check. That is not so in the last 2.4 s of an epoch, when a batch would wait for it.

## Wrong guesses

- That rechecks were the extra work, since they are 77% of the checks in a full mesh. Most are a checker's one check of a parcel, done in a second pass because the parcel came behind others.
- That the cutoff was the main cause. It was 0.6 checks for each bundle. More comes from lanes that find their checkers slow, and ask everyone.
