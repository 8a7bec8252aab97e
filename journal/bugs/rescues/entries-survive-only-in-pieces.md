# A rescue lost an anchored batch's entries although its parcels had survived on several disks

**Status:** partly fixed.  **Found by:** a review.

**How it showed.** Everyone who had signed the last anchored batch lost their disk. Two other disks had all its parcels between them. After the rescue nobody
had its entries.

**Cause.** Each signer [computed the batch again](last-entries-lost-in-a-rescue.md) from its own write-ahead log alone.

**Fix.** A signer that cannot do so leaves its parcels of that epoch with the anchor log, as it does for the reopened epochs. It then fetches the others', and tries again.
Each leaves before it fetches, so the last of them has every piece, in whatever order they sign. It [leaves the entries with the log](late-signer-lets-votes-be-listed-twice.md).
The result is checked against the anchored header, so it cannot be wrong.

**A wrong first try.** Any signer extended its archive in that way, even from an empty disk. But `rescue sign` goes by the archive's end when it says whether a signer can know
of later batches. So an archive now gets no further than the disk's own records.

**What is left.** The header names the owners of the agreed digests, but not how far those list each lane. If the digests are lost too, a signer must guess. It begins with
all the pooled parcels, and drops lanes' last ones while a guess gives too many entries. The guesses multiply with each lane, so it stops after 128. That finds one parcel too many among 25 lanes,
or a few among four. A lying signer can add more. Disks whose operators do not sign pool nothing.

**Cost.** The log keeps deposits for `window` + `late_window` more epochs. Each guess takes as long as computing the batch.

**Test.** `signers_pool_the_parcels_of_an_anchored_batch_that_none_of_them_can_compute_alone`, in `crates/tidemark/tests/disks/last_entries.rs`.
In `crates/protocol/tests/eras/salvage.rs`, `and_from_those_and_a_few_that_it_left_out` passes, and `a_batch_is_computed_again_from_its_parcels_and_many_that_it_left_out` is expected to fail.
