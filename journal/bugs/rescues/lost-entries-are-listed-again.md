# After a rescue, a vote is listed twice if the entries of a recent batch are lost

**Status:** fixed, unless the key folders' copies are lost too.  **Found by:** a review.

**How it showed.** Every disk was lost just after a batch had listed a vote. After the rescue its submitter sent it again, and it was listed again, as late. No result changed.
The same happens if the entries merely stay out of reach for the first epoch.

**Cause.** Only a batch's entries say whether it lists a vote. The anchor log has just their Merkle root.

**What was tried.** Entries that a signer has [now go through the log](late-signer-lets-votes-be-listed-twice.md). For the rest, `469beb69`, on the branch `attempt/late-orphans`, has
a new version of the protocol leave out every vote that the lost entries may have listed. Nothing is then listed twice, but `and_still_honours_the_receipts_of_other_votes` fails there: a
vote that they did not list loses its receipt. The two runs differ only in that root, so no rule can tell them apart. We keep the second listing, which counts for nothing, and not the loss.

Two other ways were not built. Sending every batch's entries to the log would multiply its traffic, and a liar could still anchor a header alone. And while one batch's entries are lost,
the mesh also ignores the other batches from before the rescue. Digests could name each batch that their owner keeps, but that needs a new format between validators.

**Fix.** Copies are cheap, so the key folder now keeps the entries of the last `window` + `late_window` batches, and a signer leaves them with the log as it does its data folder's.
They are not in the file of held batches: that is synced before each signature, the last release must still read it, and it would hold 100 epochs of them.
Each has a file of its own, which a background task writes in place. The header shows whether a file is whole, so a torn one does no harm.

**Cost.** At the rated load, 360 kB and one sync for each epoch, which nothing waits for, and 2.5 MB in all. These are computed from the formats.

**What is left.** If no signer has a copy in either folder, the argument above holds, and the vote may be listed again.

**Test.** `and_the_last_entries_so_that_no_vote_is_listed_again`, in `crates/tidemark/tests/disks/held.rs`.
`a_vote_is_not_listed_again_although_every_copy_of_its_batchs_entries_is_lost`, in `crates/protocol/tests/eras/orphans.rs`, is expected to fail.
