# After a rescue, a vote is listed twice if the entries of a recent batch are lost

**Status:** open.  **Found by:** a review.

**How it showed.** Every disk was lost just after a batch had listed a vote. After the rescue its submitter sent it again, and it was listed again, as late. No result changed.
The same happens if the entries merely stay out of reach for the first epoch.

**Cause.** Only a batch's entries say whether it lists a vote. The anchor log has just their Merkle root.

**What was tried.** Entries that a signer has [now go through the log](late-signer-lets-votes-be-listed-twice.md). For the rest, `469beb69`, on the branch `attempt/late-orphans`, has
a new version of the protocol leave out every vote that the lost entries may have listed. Nothing is then listed twice, but `and_still_honours_the_receipts_of_other_votes` fails there: a
vote that they did not list loses its receipt. The two runs differ only in that root, so no rule can tell them apart. We keep the second listing, which counts for nothing, and not the loss.

Two other ways were not built. Sending every batch's entries to the log would multiply its traffic, and a liar could still anchor a header alone. And while one batch's entries are lost,
the mesh also ignores the other batches from before the rescue. Digests could name each batch that their owner keeps, but that needs a new format between validators.

**Test.** `a_vote_is_not_listed_again_although_every_copy_of_its_batchs_entries_is_lost`, in `crates/protocol/tests/eras/orphans.rs`, is expected to fail.
