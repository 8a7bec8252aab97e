# A rescue replaced final batches in silence, though a copy was left

**Status:** fixed.  **Found by:** a review.

**How it showed.** Three operators lost their disks while the anchor log was behind, or empty, and signed a rescue. It
replaced batches that the fourth validator or an observer held, and they then erased them.

**Cause.** A signer with an empty disk knew of no batch, and asked nobody.

**Fix.** The key folder records how far the chain has been final. `rescue sign` and `rescue submit` ask every validator
in reach for later batches, and anchor them. If any batch is still missing, `sign` names the epochs, and refuses without
`--give-up-before`.

**Cost.** An observer is asked only if it is named with `--from`.
A rename and a sync in the key folder each epoch, of about 0.5 ms. Each command waits up to 3 s for a
validator that hangs. If every signer's key folder is old and no holder is in reach, nothing shows that the batches
existed.
[Such a rescue now needs consent](rescue-with-old-key-folders-is-silent.md).

**Test.** `a_rescue_keeps_the_final_batches_that_only_an_absent_operator_holds`,
`a_rescue_keeps_the_final_batches_of_a_running_validator_that_cannot_anchor_them` and the rest of
`crates/tidemark/tests/disks/rewinds.rs`.
