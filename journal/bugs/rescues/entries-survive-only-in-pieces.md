# A rescue lost an anchored batch's entries although its parcels had survived on several disks

**Status:** fixed.  **Found by:** a review.

**How it showed.** Everyone who had signed the last anchored batch lost their disk. Two other disks had all its parcels between them. After the rescue nobody
had its entries.

**Cause.** Each signer [computed the batch again](last-entries-lost-in-a-rescue.md) from its own write-ahead log alone.

**Fix.** A signer that cannot do so leaves its parcels of that epoch with the anchor log, as it does for the reopened epochs. Everyone who signed the batch has its [recipe](../../held-batches.md) in the key folder, which says which parcels it took.
A signer applies its own recipes to the pooled parcels, and puts any that gave nothing in its file. `rescue submit` tries those again, so the order of signing does not matter. The entries are [left with the log](late-signer-lets-votes-be-listed-twice.md).
The result is checked against the anchored header, so it cannot be wrong.

**A wrong first try.** Any signer extended its archive in that way, even from an empty disk. But `rescue sign` goes by the archive's end when it says whether a signer can know
of later batches. So an archive now gets no further than the disk's own records.

**A wrong second try.** The header names the owners of the agreed digests, but not how far those list each lane. So a signer guessed. It began with
all the pooled parcels, and dropped lanes' last ones while a guess gave too many entries. The guesses multiply with each lane, so it stopped after 128. That found one parcel too many among 25 lanes,
or a few among four, and a lying signer could add more. That search is gone. Besides the recipes, a signer tries only all the parcels at once, which serves for most batches if every recipe is lost.

**Cost.** The log keeps deposits for `window` + `late_window` more epochs. A recipe takes 32 bytes for each lane. Disks whose operators do not sign pool nothing.

**Test.** `signers_pool_the_parcels_of_an_anchored_batch_that_none_of_them_can_compute_alone`, in `crates/tidemark/tests/disks/last_entries.rs`, and
`a_batch_is_computed_again_from_its_parcels_and_many_that_it_left_out`, in `crates/protocol/tests/eras/salvage.rs`.
