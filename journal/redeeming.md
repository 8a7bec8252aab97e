# Redeeming receipts after a rescue

## The problem

A rescue may finish its reopened epochs without a parcel that has receipts. A vote could be listed only within its late window, 48 s by default, and a rescue
takes longer than that. So the vote [ended `absent`](bugs/rescues/absent-disk-returns-too-late.md), although its submitter and an intact disk both still held it.

## The options

| option | outcome |
|---|---|
| Suspend the window for lanes, and have reducing remember every such listing | Built earlier, and it failed twice. Released readers still proved the vote `absent`, and validators that delete old batches computed other batches than the rest. |
| Commit to the redeemed claims in each header | Not built. It changes the header, and so every reader and the contract. |
| Name a list of claims by its hash, and fetch it as amendments are fetched | Not built. It needs announcements, records on disk, and a fetch that a batch can wait for. |
| **Put the claims themselves in the digests** | Chosen. Reducing reads nothing new, and there is nothing to fetch. [committee.md](../docs/committee.md#redeeming) has the rules. |

New rescues are signed under a new tag. A released reader cannot follow one, so it fails where it would have said `absent`.

## Wrong guesses

- We meant to check a disk's parcels by their certificates. But a disk has none for a lane's last parcels, which are the ones most likely to be lost. So parcels are
  checked by their submitters' signatures, and that needs a limit for each submitter, which receipts do not.
- We meant to delete `seats/orphans.rs`, which resubmits such votes within their window. It stays, because it also saves votes of epochs that a replaced batch had opened,
  which no reader can know to be redeemable: `a_vote_of_an_epoch_that_a_replaced_batch_opened_is_submitted_again_within_its_window`. It also takes a whole epoch's votes at once.
- We thought that every petition would be settled in the end, so a validator kept to one until it was. Two simulated runs with two rescues each (seeds 3336 and 3340, with 4 validators) showed otherwise.
  Nobody had the batches after the first rescue, so all abstained on its receipts, and those kept the second rescue's receipts waiting for ever. Now a petition gives way after four batches,
  and goes to the back of the queue: `a_receipt_that_cannot_be_redeemed_keeps_no_other_waiting`.
- A client believed the first validator that proved a claim `redeemable`. That proof stays valid after the claim is listed, so one validator could hide the listing, and keep `verify --wait`
  waiting. Now f + 1 are asked for the listing.
- `score` read only the late window, and so called a redeemed vote missed. We could have counted it in the range of the batch that lists it, which costs no more reading, but then a score of its own epoch would
  still be wrong. So a range with a redeemable epoch is read up to the present.
- The listings first began `late_window` batches before the rescue, and read on in order. But after three of four disks are lost nobody may have those batches, so every
  validator abstained. Now only a claim that one of them could list waits for it.

## What it costs

We measured four validators on one busy machine, with 4 s epochs of 24,000 votes. Three disks were lost near a cutoff, and the fourth returned after the late window, while the load went on.
21,758 receipts had missed their deadline, and 22,022 votes were redeemed in 21 batches. The audit found none listed twice. Meanwhile all 633,286 new votes got receipts and were on time, and the longest lag was 56 ms.
The file `listings` grew to 1.2 MB.

That is half the rate that we had computed. A petition is filled with whole parcels, so it holds a little more than a digest can name, and every second batch lists only that remainder. It is slow but loses nothing, so we left it.

The other figures are computed from the limits.

- A network that has had no rescue does no more work, and its digests have the same bytes.
- A digest names at most 2,048 votes, which adds 96 kB to it. From one disk, a whole epoch of 120,000 votes takes about 118 epochs, or 24 minutes.
- Each rescue leaves its epochs' listed claims in memory and in the file `listings` for good. At 120,000 votes an epoch, seven epochs take about 10 MB and 3 MB. A redeemed claim adds 56 bytes to the file.
- A score of a range that includes a rescue reads every batch since, which is 4 GB for each day at the rated load.
- Liars' petitions can take a quarter of one background thread.

## What is left

Listings are made only from batches, and are not copied between validators. One that lacks a batch since the rescue abstains until it has fetched it, which it does [whatever it keeps](bugs/rescues/new-disks-never-redeem.md). If no validator keeps that batch, it abstains for good.
Redeeming is certain only while 2f + 1 honest validators do not abstain.
