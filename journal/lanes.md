# Lanes, against flooding

## The problem

Every validator needs every submission, so n−1 = 24 deliveries each is the least. At 10,000 a second, each
further delivery costs the mesh 1.1 MB/s and, if it is checked, 10,000 signatures a second.

## Options

| | deliveries a submission | |
|---|---|---|
| flood at fanout 8, and drop what was seen | about 200, by arithmetic | needs a set of everything seen, and gives no receipt |
| announce hashes, and pull what is new | 24, and up to 200 announcements | a hash is a third of a submission, and it adds a round trip |
| erasure-code each parcel | about 3 × 24 | spares the owner's uplink, but adds a hop to every receipt |
| **the owner pushes to all; nobody forwards; pull only to repair** | **24.00, measured** | chosen, and the only one built |

The price is the busy lane's uplink: the busiest validator sent 580 Mbit/s under `tenfold`. Clients can
spread that by choosing other validators.

## Amplification comes back whenever the mesh is slow

24.00 held on a healthy mesh from the first run. With the processor short, it did not: the baseline reached
463 deliveries under `burst` on a machine without AVX-512, and never drained. Every "if it has not come by
now, get it another way" was a fixed 400 ms, and under load each of them added to the load:

| what doubled | cure |
|---|---|
| a client hedged, and the second validator gave up on the first's acks and packed the copy | patience grows with our own parcels' round trip, up to eightfold; clients hedge later while even the quickest receipts are slow |
| heartbeats overtook parcels that were only queued, so those were pulled as well | a lane is pulled only once it has stalled, or stayed behind for two patiences |
| every copy had its signature checked again | a copy identical to one that is held is not checked |
| liars asked for whole lanes over and over, at up to 57 MB/s each | fetches are rationed to about 4 MB/s a peer |

With 8 liars on one busy machine, over 4 epochs, these took the receipt p99 from 1,047 to 566 ms and
deliveries from 68 to 56. What is left is mostly the liars' own replays, and what they fetch.

## Clients that send to nine validators

Validators learn each submitter's **crowd** from the lanes in which its copies turn up. One lane of the crowd
packs at once, and the rest wait for its copy and borrow its acks.

- *Wrong guess: the first lane should differ by submitter, to share the work.* Then every validator borrows
  acks from nearly every lane at every beat, and checking them made the voting thread the busiest of all.
  With one ranking for all crowds, changed each epoch, a few lanes pack everything: 20.9 cores fell to 17.5.
- *Wrong guess: at the cutoff everyone should pack what it is holding back.* That is nine copies of the
  epoch's busiest moment, just when the agreement needs the processor.
- The first epoch still costs up to nine copies, since no crowd is known yet.
