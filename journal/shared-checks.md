# Checking each signature f + 3 times

## The problem

At 50,000 submissions a second the workers took 60% of the validators' CPU, mostly to check submitters' signatures. Every validator
checked every one. [signature-checks.md](signature-checks.md) had rejected sharing that work, because the reduction would have had to
find each forgery in a bad parcel.

## What we chose

An ack says either "stored" or "stored and valid", and a certificate needs f+1 of the second kind. The owner and f+2 peers check.

The proposal was to let forged parcels into digests, and have the reduction cut each chain at its first forgery. We found that
they need never get that far. An ack's promise is conditional, "my digest will list it *unless it is forged*", and a validator judges all
that it has acked before it seals. It would have had to judge the same parcels anyway before offering a digest. So the reduction,
the evidence and the relaying of parcels did not change at all, and whoever sends a forgery is to blame for it.

The price is that the last checks come before the digest is sent, and do not overlap with its flight.

## Details that mattered

- **Validity is learned from certificates**, which cost 17 signature checks each. A lane shows one when it covers 256 new submissions, or half the
  lead. Heartbeats could carry the same news without signatures, but would need a hash for each lane: 0.7 Mbit/s for each validator.
- **Near the cutoff everyone checks**, from half a round trip before it, since a certificate would come too late.
- **A checker that stays silent costs one slow receipt.** The owner then asks everyone for the rest of the epoch, and passes over that checker
  afterwards. At first any near peer could be chosen, and eight liars that never checked gave a receipt p99 of 575 ms
  over the first 4 epochs. Now a peer must have checked for us before, and until enough have, everyone is asked: 327 ms over 3 epochs.
  Liars that check honestly and then stop still cost those few slow receipts, for a p99 of 405 ms over 25 epochs (`turncoat-checkers`).
  We did not shorten the wait for a checker, since honest ones are slow under load, just when asking everyone costs most.

[cost.md](cost.md) has what it saved.

Under load this asked everyone far too often. [checks-under-load.md](checks-under-load.md) has the cure, and compares the two designs again with bundles.
