# A new disk that reached no copy of the old headers said `voting`

**Status:** fixed.  **Found by:** a review of [an earlier fix](voting-without-the-outlines.md).

**How it showed.** All validators set `keep_epochs`, and the anchor log was lost. A new disk that could not reach the others' APIs said `voting`, and so stopped counting
among the f. Replacing each disk on that word lost the old headers and results. The same went for a restart in mid-copy, and for a retired key's attestations.

**Cause.** It said `recovering` only while outlines were arriving. Having no news counted as having nothing to wait for.

**Fix.** The burden is the other way round, and is kept on disk. A lost disk says `recovering` until it has those things, or over f others say that they do.
It does without an outline only if a quorum of the others has denied having it.

`recovering` now means one thing in every document: it counts among the f. `history.scarce` in the status says that it votes already.
Such a validator also used to tell a roll call that it could not have signed the next batch, which was false.

**Cost.** Where at most f keep everything, a new disk with no `directory` fails `/readyz` until the log has given it every outline.
Rescued validators were spared that at first, [which was a mistake](../rescues/rescued-vote-without-outlines.md).

**Test.** `a_new_disk_that_reaches_no_copy_of_the_outlines_counts_as_faulty_until_it_does` and `but_not_for_outlines_that_nobody_has`, in `crates/tidemark/tests/disks/pruning.rs`.
