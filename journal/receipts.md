# Receipts in one round trip

## The problem

A submitter must know that it is saved long before the batch exists, and be able to prove it later.

## Options

These were weighed by counting round trips and signatures; only the third was built.

| | wait | why not |
|---|---|---|
| wait for the batch | half an epoch and the lag, on average | too slow to fail over within the epoch |
| the client collects a quorum of signatures itself | one round trip | 17 requests and 17 signatures a submission: 170,000 of each a second |
| **a quorum acks a parcel, and a Merkle path ties each submission to it** | one round trip, and the parcel's filling | chosen: 25 signatures a parcel, whatever it holds |
| one ack for all the parcels of a step | the same | fewer signatures, but 17 more Merkle paths in each receipt, and signing acks is only a few percent of the CPU |
| BLS acks, aggregated | the same | a 48-byte quorum, but milliseconds to check, on the receipt's path, for every parcel |

What makes one round trip enough is that an ack promises two things: the parcel is on my disk, and my digest
will list it. The agreed digests are a quorum, and the batch is their union. That rules out cheaper common
subsets, of f+1 digests, which would lose receipts.

## Details that mattered

- **The owner's signature on a header is its ack.** One domain, one signature fewer to make and check.
- **Acks are checked only when there are 17,** as one batch: 9 µs each, against 20 singly, and the other eight
  are never checked.
- **A digest lists the whole chain held, acked or not.** Listing only what was acked would need each ack in the
  journal. This way a restart needs only the parcels.
- **A copy held in another lane is answered with that lane's acks, asked of its owner.** Asking every peer to
  repeat its ack, as first planned, would make each of 25 validators collect 24 signatures for every parcel
  under `fanout`. If the owner is silent for one patience (400 ms, or more in a slow mesh) the submission is packed again.

## Wrong guess

That one digest falling short of a parcel, and a long wait, shows that the parcel has missed its quorum. A liar
can send its digest as the epoch opens, and over slow links that denied every receipt. See [early.md](bugs/early.md).
